"""A gateway reports that a saved file has rotted on its card. `ls` exits 3 until that is written off, but `ls --shallow` exits 0 and says nothing (P40).

Right: it tells of the loss too.
"""

# Play: 15 s, steady

from ..mesh import Mesh
from ..outcome import said, setup, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    gauge.put("before.csv", b"1.41", "--wait")
    gauge.put("lost.csv", bytes(range(256)) * 40)
    for file in (gauge.dir / "data/outbox").iterdir():
        if file.is_file() and file.name != "cursor" and (contents := file.read_bytes()):
            file.write_bytes(contents[:-200] + bytes(200))
    gauge.put("after.csv", b"1.43")
    is_told = lambda: gauge.call("sync", check=False) and mesh.admin.call("ls", "--names", check=False).returncode == 3
    setup(within(30, is_told), "no loss is reported")
    run = mesh.admin.call("ls", "--shallow", check=False)
    verdict(run.returncode == 3 or run.stderr, said(run))
