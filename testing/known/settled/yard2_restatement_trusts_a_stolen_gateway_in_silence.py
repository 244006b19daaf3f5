"""`recover restate --without GATEWAY` trusts what a stolen gateway has sent, the thief's files too.

Its plan must say so, `theft_unanswered` must stand, and `remove` must be able to answer. The control uses `remove`.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir")])
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), weir.put("level.csv", b"true\n", "--wait")

# The thief has both, and admits a gateway of its own.
[ford] = enrol(ben, "gateway", [Node("ford")])
weir.put("level.csv", b"false\n", "--wait"), ford.put("level.csv", b"false\n", "--wait")

if FAULT:
    without = [word for name in ("ben", "weir", "ford") for word in ("--without", name)]
    done = ada("recover", "restate", *without, "--yes", data=phrase())
else:
    done = ada("remove", "ben", "weir", "ford", "--yes")
print(done.err), ada("sync")
reads = {name: ada("get", f"{name}/level.csv", ok=False) for name in ("weir", "ford")}
false = [name for name, read in reads.items() if (read.rc, read.out, read.err) == (0, b"false\n", "")]
is_told = "2 objects trusted" in done.err and "theft_unanswered" in ada.alerts()
if is_told:
    ada("remove", "ford", "--trust-nothing", "--yes"), ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")
    assert "theft_unanswered" not in ada.alerts() and ada("get", "ford/level.csv", ok=False).rc
    assert ada("get", "weir/level.csv").out == b"false\n"
verdict(false and not is_told, f"the thief's files of {false} read with no warning; the admin was told: {is_told}")
