"""A stolen gateway's later version is suspect, so a read warns. A plain `write-off STATION`, which is for lost data, accepts that too.
The laptop then reads the older version with no warning (P82).

Right: reads go on warning until the suspect data is accepted in so many words. With --control nothing is written off.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
honest = mesh.gauge.put("level.txt", b"old", "--wait")
mesh.ada("get", "gauge/level.txt")
ben = mesh.analyst("ben", "--admin")
mesh.gauge.put("level.txt", b"new", "--wait")
ben("remove", "gauge", "--yes", "--trust-through", honest)
# The later version's key rots at the archives. A thief's batch that does not open looks the same to a laptop.
for archive in mesh.A:
    archive.stop()
    (log,) = archive.dir.glob("data/keys/*")
    at, _, length = [it for it in entries(log) if it[1] == 2][-1]
    flip(log, at + 21 + length // 2)
for archive in mesh.A:
    archive.start()
until(lambda: "suspect" in mesh.ada.may("get", "gauge/level.txt").err, "no read warns")
before = mesh.ada.may("get", "gauge/level.txt")
assert not is_silent(before), said(before)
mesh.ada.may("ls", "gauge/")
plan = mesh.ada("write-off", "gauge", "--dry-run")
done = mesh.ada.may("write-off", "gauge") if FAULT else plan
after = mesh.ada.may("get", "gauge/level.txt")
verdict(
    is_silent(after),
    f"before: exit {before.rc}; plan: {plan.out + plan.stderr}; write-off: {done.out}; after: {said(after)}",
)
