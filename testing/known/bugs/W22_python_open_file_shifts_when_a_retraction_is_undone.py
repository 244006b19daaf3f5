"""A file that grew is opened in Python while one of its parts is retracted, and the admin undoes that between two
blocks. Each block is read by the id of the last part, so the later ones come from the longer file: rows are repeated,
the last are missing, and nothing is said. That breaks "an open file is one version, however its name grows or changes
meanwhile".

Right: the bytes as they were at `open`, or an error.
"""

import warnings

import blindmesh

from ..mesh import Mesh, append
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    admin, (gauge,), logger = mesh.admin, mesh.usual(), mesh.root / "logger"
    logger.mkdir()
    gauge.start("--watch", logger, "--watch-interval", "50ms", "--watch-gather-for", "0s")
    for row in range(1, 6):
        append(logger / "level.csv", b"row %d\n" % row)
        until(lambda: len(admin.lines("ls", "--objects", check=False)) == row, "a row does not arrive as a part")
    part = admin.lines("ls", "--objects")[1]["id"]
    admin.call("retract", part)
    before = admin.call("get", "gauge/level.csv").stdout
    with warnings.catch_warnings(action="ignore"):
        file = blindmesh.FileSystem(dir=admin.dir).open("gauge/level.csv", cache_type="none")
        start = file.read(12)
    if FAULT:
        admin.call("retract", "--undo", part)
    with warnings.catch_warnings(record=True, action="always") as told:
        try:
            got = start + file.read()
        except blindmesh.Error:
            got = before
    verdict(got == before or told, f"the file was {before}, and reads as {got}")
