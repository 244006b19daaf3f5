"""A node that serves S3 makes its folder for multipart uploads afresh at each start. If the disk has no room for that, it exits.

Right: "a killed, wiped or restored node starts and catches up by itself, even on a full disk".
"""

from ..mesh import Mesh, free_address, preload
from ..outcome import FAULT, verdict

NO_ROOM = """
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
int mkdir(const char *path, mode_t mode) {
    if (!strstr(path, "multipart")) return mkdirat(AT_FDCWD, path, mode);
    errno = ENOSPC;
    return -1;
}
"""

with Mesh() as mesh:
    mesh.usual()
    flags = "--s3", free_address()
    mesh.admin.start(*flags)
    mesh.admin.stop()
    mesh.admin.env = preload(mesh, NO_ROOM) if FAULT else {}
    trouble = mesh.admin.try_start(*flags)
    verdict(not trouble, trouble)
