"""Reads of an archive's key logs fail for a moment, with nothing damaged. The archive takes that for rot, and
overwrites the sound seal with zeros. If it is the last one left, only the phrase opens those objects.

Right: nothing is overwritten because it could not be read.
"""

import time

from ..keys import entries
from ..mesh import Mesh, preload
from ..outcome import FAULT, verdict

FAILING_KEYS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (!access("FLAG", F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/keys/")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, to, length, at);
}
"""

with Mesh() as mesh:
    # A read from a tmpfs cannot promise not to wait, so each goes through `pread`.
    mesh.small_disk("archive-0", 64 << 20)
    (gauge,), last, flag = mesh.usual(), mesh.archives[0], mesh.root / "flag"
    for number in range(10):
        gauge.put(f"{number}.csv", b"1.42\n", "--wait")
    for archive in mesh.archives:
        archive.stop()
    before, last.env = entries(last, "keys"), preload(mesh, FAILING_KEYS.replace("FLAG", str(flag)))
    if FAULT:
        flag.touch()
    last.start()
    mesh.admin.call("get", "--stale", "gauge/9.csv", check=False)
    flag.unlink(missing_ok=True)
    time.sleep(3)
    last.stop()
    erased = [entry for entry in before if entry not in entries(last, "keys")]
    verdict(not erased, f"{len(erased)} of its {len(before)} sound keys are overwritten", is_race=True)
