"""A stolen admin puts a gateway of its own in an honest one's place. Until somebody notices the theft, its readings are
that station's latest, with no warning. It breaks P84.

Right: the read gives the honest version, as it does if the thief's gateway replaces none (--control), or it warns.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
tom = mesh.analyst("tom", "--admin")
mesh.gauge.put("level.txt", b"true", "--wait")
FAULT and tom("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
(his,) = mesh.enrol("gateway", ["gauge-2"], *["--replaces", "gauge"] * FAULT, by=tom)
tom("sync"), his("sync"), his.put("level.txt", b"false", "--wait")
read = mesh.ada.may("get", "gauge/level.txt")
verdict(is_silent(read) and read.out == b"false", f"get gives {said(read)}")
