"""A logger's card is swapped for a blank one in the same reader, between two looks. Their file systems give no id, and
the kernel does not tell one mount from the next. The name reads as the new file, with no warning of the first card's
rows.

A filter stands in for a kernel before 6.8: it refuses the call for a mount's unique number, so both cards get the same.

Right: the read warns, as it does on a later kernel (--control).
"""

import os
import signal
import subprocess

from ..mesh import Mesh, append, preload, rows
from ..outcome import FAULT, said, setup, until, verdict

OLD_KERNEL = """
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#define MNT_ID_UNIQUE 0x4000
__attribute__((constructor)) static void refuse_unique_numbers(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_statx, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MNT_ID_UNIQUE, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}
"""


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    setup(done.returncode == 0, f"{command[0]}: {done.stderr}")
    return done.stdout.strip()


def mount_blank(reader, folder):
    run("mkfs.ext4", "-qF", "-U", "clear", reader)
    run("mount", reader, folder)


def pauses_between_looks(node, folder):
    """Takes the card out, unless the node was paused with something open on it."""
    node.process.send_signal(signal.SIGCONT)
    node.status()
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    return subprocess.run(["umount", folder], capture_output=True).returncode == 0


with Mesh() as mesh:
    (gauge,), file, medium = mesh.usual(), mesh.folder() / "level.csv", mesh.root / "medium"
    run("truncate", "--size", "16M", medium)
    reader = run("losetup", "--find", "--show", medium)
    # The device goes away once this has been closed, and nothing is mounted.
    with open(reader, "rb"):
        run("losetup", "--detach", reader)
        mount_blank(reader, file.parent)
        gauge.env = preload(mesh, OLD_KERNEL) if FAULT else {}
        gauge.start("--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s")
        for last in (5, 11):
            append(file, rows(last - 5, last))
            mesh.until_reads("gauge/level.csv", rows(0, last))
        until(lambda: pauses_between_looks(gauge, file.parent), "the card stays in use")
        mount_blank(reader, file.parent)
    file.write_bytes(rows(100, 101))
    gauge.process.send_signal(signal.SIGCONT)
    mesh.until_reads("gauge/level.csv", rows(100, 101))
    read = mesh.read("gauge/level.csv")
    verdict(b"conflicting" in read.stderr, f"the read gave {said(read)}", is_race=True)
