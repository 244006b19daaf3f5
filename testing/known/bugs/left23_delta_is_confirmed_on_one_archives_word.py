"""A gateway takes one archive's word that a delta's base can be read. Here the other two copies of the base have rotted
unnoticed, and `put --wait` confirms the delta. That one archive then loses its disk, and nobody can read the new version.
An archive that lies could do the same with no copy at all.

It is what the fix of K1 leaves, and breaks P3 and P5. Right: the new version can be read, or is not confirmed.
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
