"""`get -r` says that a file has failed, and exits 0, if a log is rotated during the read. It has then fetched the file
under its new name, so nothing is missing. That breaks P20.

The cause is in `Pass::receive` (crates/cli/src/commands/get/folder.rs), which prints a failure that the next pass ends.

Right: no word of a failure, as with no rotation (--control).
"""
# Play: 20 s, race

import fcntl
import os
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,), logger, copy = mesh.usual(), mesh.folder(), mesh.root / "copy"
    for n in range(1500):
        (logger / f"{n:04}.jpg").write_bytes(b"\xff\xd8\xff\xe0" + os.urandom(3000))
    (logger / "today.csv").write_text("2027-01-04T00:00,1.42\n")
    gauge.start("--watch", logger, "--watch-interval", "300ms")
    until(lambda: gauge.call("sync") and len(mesh.admin.lines("ls", "--names")) == 1501, "the files do not arrive")
    # Nobody reads its output for a while, which holds it up as a slow link would.
    read_end, write_end = os.pipe()
    fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
    get = mesh.admin.spawn("get", "-r", "gauge/", "-o", copy, "--json", stdout=write_end, stderr=subprocess.PIPE)
    os.close(write_end)
    until(lambda: any(copy.rglob("*.jpg")), "the read does not begin")
    if FAULT:
        (logger / "today.csv").rename(logger / "yesterday.csv")
    gauge.call("sync")
    mesh.admin.call("ls", "gauge/")
    with open(read_end, "rb") as lines:
        lines.read()
    words = get.communicate()[1]
    verdict(b"failed" not in words, f"get -r exits {get.returncode}, and says {words[:200]!r}", is_race=True)
