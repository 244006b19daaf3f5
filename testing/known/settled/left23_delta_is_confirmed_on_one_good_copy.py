"""Two of the three copies of a delta's base have rotted unnoticed when `put --wait` asks about it. The archive with the
third then loses its disk.

That was what the fix of K1 left, against P3 and P5. Right: the new version can be read, or is not confirmed.
With --control it is not like the old one.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
gauge, file, (asked, *others) = mesh.gauge, mesh.root / "table.bin", mesh.A
Firewall([gauge], [asked])
file.write_bytes(os.urandom(3_000_000))
gauge.start()("put", "--wait", file)
mesh.spread()
for archive in others:
    flip(*archive.dir.glob("data/large/*"))
overwrite(file, 100_000, b"a new reading" if FAULT else os.urandom(3_000_000))
FAULT or overwrite(file, 0, os.urandom(100_000))
put = gauge.may("put", "--wait", file)
gauge.stop()
asked.wipe()
read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
verdict(put.rc == 0 and read.out != file.read_bytes(), f"put --wait exits {put.rc}; get --stale: {said(read)}")
