"""A mesh in namespaces of its own, with nodes on small ext4 disks. Needs root, and a checkout on PYTHONPATH."""

import struct
from pathlib import Path

from _isolated import *

from testing.fleet.disks import Disk

NO_LINK = ["--proxy", "socks5://127.0.0.1:9"]


def on_a_disk(node, mib=64):
    """Moves a stopped node's folder to a disk of its own. The mount ends with the script's namespace."""
    place = Path(ROOT, node.name + "-disk")
    place.mkdir()
    disk = Disk(place, mib << 20)
    sp.run(["cp", "-a", node.dir, place / "node"], check=True)
    shutil.rmtree(node.dir)
    os.symlink(place / "node", node.dir)
    disk.flush()
    return disk


def starts(node):
    """Starts it, and says whether it came up."""
    log = open(node.dir + ".log", "ab")
    node.p = sp.Popen([BIN, "--dir", node.dir, "run", *node.flags], stdin=sp.DEVNULL, stdout=log, stderr=log)
    while node.p.poll() is None:
        with socket.socket(socket.AF_UNIX) as probe:
            if probe.connect_ex(node.dir + "/run/socket") == 0:
                return True
        time.sleep(0.02)
    node.p = None
    return False


def last_logged(node):
    return Path(node.dir + ".log").read_text().splitlines()[-1]


def alerts(node):
    return [alert["code"] for alert in node.j("status", ok=False)[0]["alerts"]]


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.3)
    return True


def flip(path, at):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 3]), at)


def verdict(failed, why):
    print(("FAIL: " if failed else "ok: ") + why)
    sys.exit(int(bool(failed)))


_FAULTS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile struct { long calls, left; char part[200]; } *state;
__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("FAULTS"), O_RDWR);
    state = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}
static int fails(int call, int fd) {
    char link[64], path[4096] = "";
    if (!state || !(state->calls & call)) return 0;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, (char *)state->part)) return 0;
    return __sync_fetch_and_sub(&state->left, 1) > 0 && (errno = EIO);
}
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { return fails(1, fd) ? -1 : syscall(SYS_pread64, fd, to, n, at); }
ssize_t read(int fd, void *to, size_t n) { return fails(1, fd) ? -1 : syscall(SYS_read, fd, to, n); }
int fsync(int fd) { return fails(2, fd) ? -1 : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return fails(2, fd) ? -1 : syscall(SYS_fdatasync, fd); }
int ftruncate64(int fd, off64_t n) { return fails(4, fd) ? -1 : syscall(SYS_ftruncate, fd, n); }
"""
READS, FSYNCS, TRUNCATIONS = 1, 2, 4


class Faults:
    """Has calls fail with EIO, in a node that `start` has started."""

    def __init__(self):
        self.state, self.library = Path(ROOT, "faults"), ROOT + "/faults.so"
        self.state.write_bytes(bytes(4096))
        sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.library], input=_FAULTS.encode(), check=True)

    def start(self, node):
        os.environ.update(LD_PRELOAD=self.library, FAULTS=str(self.state))
        is_up = starts(node)
        del os.environ["LD_PRELOAD"]
        return is_up

    def fail(self, calls, part_of_path, count=1 << 40):
        with open(self.state, "r+b") as file:
            file.write(struct.pack("2q200s", calls, count, part_of_path.encode()))

    def end(self):
        self.fail(0, "")
