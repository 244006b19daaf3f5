"""A stolen admin admits three archives of its own. A gateway that reaches only those takes their receipts, calls its
file replicated, and drops its key. The thief then destroys them, and no laptop can read that file. It breaks B2 and B3.

Right: the file is read once the honest archives are back, as it is if the thief's never answer (--control).
"""

# Play: 45 s, race

from _known import *

mesh = Mesh(4)
tom = mesh.analyst("tom", "--admin")
his = mesh.enrol("archive", ["t0", "t1", "t2"], by=tom)
tom("sync")
for archive in his:
    archive.start()
mesh.settle()
radio = Firewall([mesh.gauge], mesh.A + his)
mesh.gauge.start().put("first.txt", b"1.41", "--wait")
until(lambda: all(it.count("held") for it in mesh.A + his), "the first file does not spread")
# The next file is under a capsule that no honest archive has.
mesh.gauge.restart(), mesh.gauge("sync")

for archive in mesh.A:
    archive.stop()
radio.allow(his * FAULT)
mesh.gauge.put("level.txt", b"1.42")
is_replicated = within(60 if FAULT else 5, lambda: mesh.gauge.count("unreplicated") == 0)
mesh.gauge.stop()
for archive in his:
    archive.stop(signal.SIGKILL)

for archive in mesh.A:
    archive.start()
mesh.ada("remove", "tom", *(it.name for it in his), "--trust-nothing", "--force", "--yes")
mesh.settle()
radio.allow(mesh.A)
mesh.gauge.may("sync", "--timeout", "20s")
read = mesh.ada.may("get", "--stale", "gauge/level.txt")
verdict(is_replicated and read.out != b"1.42", f"it was called replicated: {is_replicated}; get gives {said(read)}")
