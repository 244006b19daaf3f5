"""A holder of a delta's base is dark or, as here, of an earlier release, and its copy has rotted. The other two read theirs back,
the silent one is believed, and `put --wait` confirms the delta. Those two then lose their disks, and nobody can read it,
though a whole file would have outlasted that. The answer is also one archive's, and is not signed, so one that lies
could give it with no copy at all.

It is what the fixes of K1 leave, and breaks P3 and P5. Right: the new version can be read, or is not confirmed.
With --control it is not like the old one.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh(program=old("3246982c"))
gauge, file, (silent, *others) = mesh.gauge, mesh.root / "table.bin", mesh.A
for node in [mesh.ada, gauge, *others]:
    node.program = BIN
    node.p and node.restart()
Firewall([gauge], others)
file.write_bytes(os.urandom(3_000_000))
gauge.start()("put", "--wait", file)
mesh.spread()
gauge.restart()
overwrite(file, 100_000, b"a new reading") if FAULT else file.write_bytes(os.urandom(3_000_000))
flip(*silent.dir.glob("data/large/*"))
put = gauge.may("put", "--wait", file)
gauge.stop()
for archive in others:
    archive.stop()
for archive in others:
    archive.wipe()
read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
verdict(put.rc == 0 and read.out != file.read_bytes(), f"put --wait exits {put.rc}; get --stale: {said(read)}")
