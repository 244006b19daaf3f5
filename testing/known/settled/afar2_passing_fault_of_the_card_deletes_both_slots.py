"""An upgraded gateway cannot read its slots for a moment, just as it looks them over.

It deletes both, and its next start is of the installed program. If the release had raised the folder's version, that
program refuses the folder. Right: the next start is of the proved release.
"""

# Play: 25 s, steady

from ..mesh import Mesh, preload
from ..outcome import FAULT, until, verdict, within
from ..releases import Vault, labels

UNREADABLE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    __builtin_va_list more;
    __builtin_va_start(more, flags);
    int mode = __builtin_va_arg(more, int), is_read = (flags & O_ACCMODE) == O_RDONLY;
    if (is_read && strstr(path, "/programs/blindmesh-") && !access(getenv("GLITCH"), F_OK)) return errno = EIO, -1;
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault, glitch = Vault(mesh, [gauge]), mesh.root / "glitch"
    gauge.start()
    vault.roll_out(f"export GLITCH={glitch} LD_PRELOAD={preload(mesh, UNREADABLE)['LD_PRELOAD']}")
    vault.wait_for(gauge, "running", 1)
    until(lambda: len(labels(gauge)) == 2, "the other slot is not filled")
    gauge.stop()
    if FAULT:
        glitch.touch()
    gauge.start()
    are_gone = within(10, lambda: not labels(gauge))
    verdict(not are_gone, "both slots have been deleted", is_race=True)
