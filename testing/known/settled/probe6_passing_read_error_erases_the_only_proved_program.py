"""A read error that soon passes has a gateway erase its only intact copy of the proved program.

The copy in slot B has rotted since the daily check, as one also lacks if the card was full. The card then fails its reads of slot A
just as a new release is to be tried. So A is taken to be idle, and is overwritten. When the trial fails, the gateway falls back to
the installed program, which could not open the folder if the proved one had raised its version. That breaks P151 and Q31.

Right: the proved program runs afterwards, as it does with no read error (--control).
The launcher's clock runs 36 times too fast, so that the first trial passes in 100 s.
"""

# Play: 130 s, steady

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, preload  # noqa: E402
from ..outcome import FAULT, until, verdict, within  # noqa: E402
from ..releases import (  # noqa: E402
    FAST_LAUNCHER,  # noqa: E402
    Vault,
    labels,
)

# Reads of $BAD_FILE fail for as long as $GLITCH exists.
GLITCH = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t length) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && !strcmp(path, getenv("BAD_FILE")) && !access(getenv("GLITCH"), F_OK))
        return errno = EIO, -1;
    return syscall(SYS_read, fd, to, length);
}
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    vault, glitch = Vault(mesh, [gauge]), mesh.root / "glitch"
    gauge.env = preload(mesh, FAST_LAUNCHER)
    gauge.start()
    gauge.env = {}
    vault.roll_out()
    vault.wait_for(gauge, "running", 1)
    until(lambda: len(labels(gauge)) == 2, "the second slot is not filled")
    gauge.stop()

    first, second = (label.with_suffix("") for label in labels(gauge))
    proved = first.read_bytes()
    gauge.env = preload(mesh, GLITCH) | {"BAD_FILE": str(first.resolve()), "GLITCH": str(glitch)}
    gauge.start()
    gauge.call("sync")
    second.write_bytes(proved.replace(b"exec", b"exeb"))
    if FAULT:
        glitch.touch()
    vault.roll_out("exit 1", step=2)
    has_tried = lambda: any(it in gauge.log.read_text() for it in ("held up by the card", "went back"))
    within(90, has_tried)
    glitch.unlink(missing_ok=True)

    gauge.restart()
    kept = [it.name for it in (first, second) if it.exists() and it.read_bytes() == proved]
    within(10, lambda: gauge.call("sync", check=False) and vault.standing(gauge)[0] == "went_back")
    verdict(kept, f"no slot has the proved program. The office sees {vault.standing(gauge)}, where 0 is the installed program")
