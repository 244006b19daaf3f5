"""A stolen admin's laptop puts a gateway of its own in a station's place, saves false files, and removes that gateway.

Once the laptop is removed, `theft_unanswered` must name that gateway. A restatement without both must make the false
files suspect. In the control the thief leaves its gateway in.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir")])
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), weir.put("level.csv", b"true\n", "--wait")
ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")

# The thief has ben.
[fake] = enrol(ben, "gateway", [Node("fake")], "--replaces", "weir")
fake("sync"), fake.put("level.csv", b"false\n", "--wait"), fake.put("flood.csv", b"false\n", "--wait")
if FAULT:
    ben("remove", "fake", "--not-stolen", "--unclosed", "--yes")


def believed(step):
    ada("sync")
    reads = {name: ada("get", f"weir/{name}", ok=False) for name in ("level.csv", "flood.csv")}
    false = [name for name, read in reads.items() if (read.rc, read.out, read.err) == (0, b"false\n", "")]
    print(f"after {step}: alerts {ada.alerts()}, false and read with no warning {false}")
    return [] if ada.alerts() else false


ada("remove", "ben", "--trust-nothing", "--yes")
removed = believed("the removal")
ada("recover", "restate", "--without", "ben", "--without", "fake", "--yes", data=phrase())
restated = believed("the restatement")
restated = restated or ada("get", "weir/flood.csv", ok=False).out
verdict(removed or restated, f"with no alert or warning, the thief's {removed} are read, and then its {restated}")
