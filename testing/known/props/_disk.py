"""A mesh whose laptop runs, with nodes on small ext4 disks."""

import struct

from _node import *

from testing.fleet.disks import Disk

NO_LINK = ["--proxy", "socks5://127.0.0.1:9"]


def enrol(by, role, nodes, *flags):
    return admit(by, role, nodes, "--sync-timeout", "1s" if by.p else "0s", *flags)


def mesh(archives=3, *laptop_flags):
    lap = found_by(Node("lap", *laptop_flags))
    A = enrol(lap, "archive", [Node(f"a{i}", "--uplink", "1000mbit") for i in range(archives)])
    for node in [*A, lap]:
        node.start()
    lap("sync")
    return lap, A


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


def last_logged(node):
    return node.log.read_text().splitlines()[-1]


def flip(path, at):
    """An outbox would mend that from the file's parity, so that is lost too."""
    Path(path).with_name(f"parity-{Path(path).name}").unlink(missing_ok=True)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 3]), at)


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
        self.state, self.library = Path(ROOT, "faults"), f"{ROOT}/faults.so"
        self.state.write_bytes(bytes(4096))
        sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.library], input=_FAULTS.encode(), check=True)

    def start(self, node):
        os.environ.update(LD_PRELOAD=self.library, FAULTS=str(self.state))
        is_up = node.starts()
        del os.environ["LD_PRELOAD"]
        return is_up

    def fail(self, calls, part_of_path, count=1 << 40):
        with open(self.state, "r+b") as file:
            file.write(struct.pack("2q200s", calls, count, part_of_path.encode()))

    def end(self):
        self.fail(0, "")
