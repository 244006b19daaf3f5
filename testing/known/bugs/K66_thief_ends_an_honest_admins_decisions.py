"""An honest admin retracts a wrong reading, and a thief then removes that admin. The retraction ends with it, and
removing the thief does not bring it back, even with `--keep-deeds`. It breaks P44 and P88.

Right: the wrong reading stays hidden, as it does if the thief removes nobody (--control).
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
ben, tom = (mesh.analyst(name, "--admin") for name in ("ben", "tom"))
mesh.gauge.put("level.txt", b"1.42", "--wait")
wrong = mesh.gauge.put("level.txt", b"-999", "--wait")
ben("retract", wrong)
FAULT and tom("remove", "ben", "--trust-nothing", "--yes")
mesh.ada("remove", "tom", "--trust-nothing", "--keep-deeds", "--yes")
read = mesh.ada.may("get", "gauge/level.txt")
verdict(read.out != b"1.42", f"get gives {said(read)}")
