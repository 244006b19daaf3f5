"""Every copy of a file is lost, and its last holder raises `damaged`. The gateway has started 260 times since it wrote
that. Its card is then put back to before the file, and a courier brings another in its place. The alert once ended, though
nothing was repaired. That broke B12 and P18.

Right: the alert stands, as it does after only a few starts (--control). The holder loses its index too, unless it is played --with-its-index.
"""

# Play: 120 s, race, heavy

from _known import *

mesh = Mesh()
gauge, holder = mesh.gauge, mesh.A[0]
gauge.put("level.txt", b"older", "--wait")
card, segments = gauge.image(), lambda: set(holder.dir.glob("data/segments/*"))
# What comes after a start goes into a segment of its own.
holder.stop()
before = segments()
holder.start()
gauge.put("level.txt", b"latest", "--wait")
holder.stop()
doomed = segments() - before
holder.start()
for life in range(260 if FAULT else 3):
    gauge.put(f"{life}.txt", b"1", "--wait")
holder.stop()
for archive in mesh.A[1:]:
    archive.wipe()
for segment in doomed:
    segment.unlink()
for index in holder.dir.glob("data/index*") if "--with-its-index" not in sys.argv else []:
    shutil.rmtree(index) if index.is_dir() else index.unlink()
for archive in mesh.A:
    archive.start()
until(lambda: "damaged" in holder.alerts(), "the loss raises no alert")
gauge.restore(card)
gauge.put("other.txt", b"by the card that was put back")
gauge("export", "--offline", mesh.root / "stick")
holder.may("import", mesh.root / "stick")
verdict(within(10, lambda: "damaged" not in holder.alerts()), f"the holder's alerts are {holder.alerts()}")
