"""`close --undo` fails for want of a link, but the gateway saves again. The office still has its word that it is closed, so it
is retired with no doubt, and a read gives the older version in silence.

That breaks P31. Right: an undo that fails leaves the gateway closed, or the read warns. With --control it has a link.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.put("level.txt", b"old", "--wait")
gauge("close")
Firewall([gauge], [] if FAULT else mesh.A)
undo = gauge.may("close", "--undo", *(["--timeout", "3s"] if FAULT else []))
put = gauge.may("put", "--name", "level.txt", "-", data=b"new")
ada("remove", "gauge", "--not-stolen", "--yes")
read = ada.may("get", "gauge/level.txt")
verdict(put.rc == 0 and is_silent(read), f"the undo: {said(undo)}; a later put: {said(put)}; get: {said(read)}")
