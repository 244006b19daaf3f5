"""Before Linux 6.8, a logger deletes its file in plain view, and makes it again some dozens of looks later. In between,
something else is mounted, as at a login. The read warns of lost rows.

Right: no warning, as when nothing is mounted (--control).
"""
# Play: 12 s, race

import select
import subprocess
import time

from _slow_logger import append, rows

from ..mesh import Mesh, preload
from ..outcome import FAULT, race, said, setup, verdict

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


with Mesh() as mesh:
    (gauge,), file, medium = mesh.usual(), mesh.folder() / "level.csv", mesh.root / "medium"
    run("truncate", "--size", "16M", medium)
    mount_blank(medium, file.parent)
    gauge.env = preload(mesh, OLD_KERNEL)
    gauge.start("--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s")
    for last in (5, 11):
        append(file, rows(last - 5, last))
        mesh.until_reads("gauge/level.csv", rows(0, last))
    with open("/proc/self/mounts") as table:
        file.unlink()
        time.sleep(3)
        if FAULT:
            mesh.small_disk("elsewhere", 1 << 20)
        time.sleep(3)
        file.write_bytes(rows(100, 101))
        mesh.until_reads("gauge/level.csv", rows(100, 101))
        read = mesh.read("gauge/level.csv")
        has_changed = bool(select.select([], [], [table], 0)[2])
    race(FAULT or not has_changed, "another program changed the table of mounts")
    verdict(not read.stderr, f"the read gave {said(read)}", is_race=True)
