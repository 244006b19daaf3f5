"""`get -r` synced each file before it began the next, and listed its folder again for each.

Right: with an fsync of 35 ms, several are under way at once, and no file has its name before its own has ended. The folder
is listed only a few times.
"""

# Play: 10 s, steady

from _known import *

SHIM = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void say(const char *what, long number) {
    int log = open(getenv("CALLS"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%s %ld\n", what, number), close(log);
}
int fsync(int file) {
    static _Atomic long under_way;
    struct stat it;
    say("together", ++under_way), usleep(35000);
    int outcome = syscall(SYS_fsync, file);
    fstat(file, &it), say(it.st_nlink ? "named" : "synced", it.st_ino), under_way--;
    return outcome;
}
DIR *opendir(const char *path) {
    say("listed", 0);
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
"""

mesh = Mesh()
shim, log, copy = (mesh.root / it for it in ["slow.so", "calls", "copy"])
sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM.encode(), check=True)
for n in range(300):
    (mesh.logger / f"{n}.csv").write_bytes(os.urandom(200))
mesh.gauge("put", "--wait", mesh.logger)
mesh.ada.start()
os.environ.update(LD_PRELOAD=str(shim), CALLS=str(log))
mesh.ada("get", "-r", "gauge/", "-o", copy, limit=120)
del os.environ["LD_PRELOAD"]
calls = collections.defaultdict(list)
for what, number in map(str.split, log.read_text().splitlines()):
    calls[what].append(int(number))
copies = list(copy.rglob("*.csv"))
assert sorted(it.read_bytes() for it in copies) == sorted(it.read_bytes() for it in mesh.logger.iterdir())
unsynced = {it.stat().st_ino for it in copies} - set(calls["synced"])
together, listings = max(calls["together"]), len(calls["listed"])
verdict(together == 1 or unsynced or listings > 30, f"{together} syncs at once, {len(unsynced)} files named unsynced, {listings} listings")
