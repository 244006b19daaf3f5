"""`remove --not-stolen` says that a gateway has the only copy of a file, and advises --force, although the file is
confirmed. Its holders are dark, and the other archives have only the gateway's report from before it was sent.

Right: what is announced has arrived, so the gateway is retired. With --control the holders stay up.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh(7)
holders, others = mesh.A[:3], mesh.A[3:]
mesh.gauge.start().put("level.txt", b"1.42", "--wait")
for archive in others:
    archive.stop()
mesh.gauge.put("photo", os.urandom(8 << 20))
until(lambda: mesh.gauge.count("unreplicated") == 0, "three receipts")
for archive in others:
    archive.configure('rate-limit = "50kB"')
    archive.start()
until(lambda: mesh.gauge.may("sync").rc == 0, "the announcement")
mesh.gauge.stop(9)
for archive in holders if FAULT else []:
    archive.stop(9)
removal = mesh.ada.may("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
verdict(removal.rc != 0, f"remove exits {removal.rc}: {removal.err[-300:]}")
