"""All three archives are upgraded from a release that had no lists, and one has a slow disk. A read that follows at once
exits 3 after five seconds, though every archive answers.

Right: it waits for the first list, and succeeds. With --control no disk is slow.
"""

# Play: 25 s, race

from _known import *

SLOW_DISK = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int late(long call, int fd) {
    while (!access(getenv("SLOW"), F_OK)) usleep(100000);
    return syscall(call, fd);
}
int fsync(int fd) { return late(SYS_fsync, fd); }
int fdatasync(int fd) { return late(SYS_fdatasync, fd); }
"""

mesh = Mesh(program=old("090a275"))
library, slow = mesh.root / "slow.so", mesh.root / "slow"
sp.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SLOW_DISK.encode(), check=True)
mesh.gauge.put("level.txt", b"1.42", "--wait")
mesh.spread()
for node in mesh.nodes:
    node.stop()
    node.program = BIN
mesh.A[0].env = {"LD_PRELOAD": str(library), "SLOW": str(slow)}
mesh.A[0].start()
FAULT and slow.touch()
for archive in mesh.A[1:]:
    archive.start()
threading.Timer(10, lambda: slow.unlink(missing_ok=True)).start()
read = mesh.ada.may("get", "gauge/level.txt")
verdict(read.rc or read.out != b"1.42", f"get: {said(read)}")
