"""`put --tar --wait` exits 0 without saving a plain file of the stream, if that has another hard link.

A camera does `ln 0001.jpg latest.jpg`, or a tool has linked equal files. tar sends the later name as a link to the
earlier, and `put` says that it "is not a plain file" and succeeds. So `tar c . | blindmesh put --tar --wait - && rm *`
loses that name. `put` of the folder saves both.

It breaks "saves each file of a tar stream" (INTERFACE.md), P16 and P108. Right: both names read, or `put` fails. With
--control the second is a copy.
"""

# Play: 5 s, race

import os
import shutil
import subprocess

from _mesh import FAULT, LOGGER, bm, mesh, verdict

mesh()
picture = os.urandom(5000)
(LOGGER / "latest.jpg").write_bytes(picture)
(os.link if FAULT else shutil.copy)(LOGGER / "latest.jpg", LOGGER / "2027-01-04.jpg")
stream = subprocess.check_output(["tar", "cf", "-", "-C", LOGGER, "latest.jpg", "2027-01-04.jpg"])
put = bm("gauge", "put", "--tar", "--wait", "-", data=stream, check=False)
get = bm("ada", "get", "gauge/2027-01-04.jpg", check=False)
verdict(
    put.returncode == 0 and get.stdout != picture,
    f"put exits {put.returncode} ({put.stderr}); get exits {get.returncode} ({get.stderr})",
)
