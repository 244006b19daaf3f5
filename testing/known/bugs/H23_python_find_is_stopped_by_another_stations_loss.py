"""gauge-10 has lost an object. Python's `find`, `isdir` and `info` of the station gauge-1 then raise NotWhole, and so
does whatever walks that folder, since they ask about every name that begins with "gauge-1". That breaks "a doubt about
one station never stops you from reading another".

Right: they answer. The control has the loss at gauge-20.
"""

import os

import blindmesh

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    admin, (gauge, other) = mesh.admin, mesh.usual(gateways=("gauge-1", "gauge-10" if FAULT else "gauge-20"))
    gauge.put("level.csv", b"1", "--wait")
    other.put("first.csv", b"1", "--wait")
    other.put("photo.jpg", os.urandom(8000))
    log = max((other.dir / "data/outbox").glob("0*"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    data = log.read_bytes()
    at = len(data.rstrip(b"\0")) - 3000
    log.write_bytes(data[:at] + bytes(16) + data[at + 16 :])
    other.put("later.csv", b"2")
    other.call("sync", check=False)
    until(
        lambda: admin.call("ls", f"{other.name}/", check=False).returncode == 3,
        "the loss does not stop reads of its own station",
    )
    files, failed = blindmesh.FileSystem(dir=admin.dir), []
    for call in files.find, files.isdir, files.info:
        try:
            call("gauge-1")
        except blindmesh.NotWhole:
            failed.append(call.__name__)
    verdict(not failed, f"{failed} of gauge-1 raise NotWhole for a loss at {other.name}")
