"""Two holders of a replicated file are emptied, and the third loses its segments. `write-off` there gives the file up, and says that
nothing more is lost.

Right: it counts what it gives up. (--control: the third keeps its segments.)
"""

from ..mesh import Mesh, wipe
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual(4)
    last, *emptied, absent = mesh.archives
    absent.stop()
    gauge.put("level", b"1.42", "--wait")
    for archive in mesh.archives:
        archive.stop()
    if FAULT:
        (last.dir / "data/segments").rename(mesh.root / "segments")
    for node in [*emptied, gauge]:
        wipe(node)
    for archive in mesh.archives:
        archive.start()
    for archive in mesh.archives:
        archive.call("sync", "--timeout", "10s", check=False)
    written_off = last.call("write-off", check=False)
    is_silent = b"Nothing more is lost" in written_off.stdout
    verdict(not is_silent or mesh.read("gauge/level").stdout == b"1.42", said(written_off), is_race=True)
