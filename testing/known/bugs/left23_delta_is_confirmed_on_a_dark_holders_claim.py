"""A holder of a delta's base is dark, and its copy has rotted. The other two read theirs back, the dark one is believed,
and `sync` confirms the delta. Those two then lose their disks, and nobody can read it, though a whole file would have outlasted that.
The answer is also one archive's, and is not signed, so one that lies could give it with no copy at all.

It is what the fixes of K1 leave, and breaks P3 and P5. Right: the new version can be read, or is not confirmed.
With --control it is not like the old one.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
gauge, file, (dark, *others) = mesh.gauge, mesh.root / "table.bin", mesh.A
file.write_bytes(os.urandom(3_000_000))
gauge.start()("put", "--wait", file)
mesh.spread()
gauge.restart()
overwrite(file, 100_000, b"a new reading") if FAULT else file.write_bytes(os.urandom(3_000_000))
(base,) = dark.dir.glob("data/large/*")
gauge("put", file)
until(lambda: gauge.status()["objects"]["unreplicated"] == 0, "it has no receipts")
dark.stop()
flip(base)
sync = gauge.may("sync", "--timeout", "90s")
gauge.stop()
for archive in others:
    archive.stop()
for archive in others:
    archive.wipe()
dark.start()
read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
verdict(sync.rc == 0 and read.out != file.read_bytes(), f"sync exits {sync.rc}; get --stale: {said(read)}")
