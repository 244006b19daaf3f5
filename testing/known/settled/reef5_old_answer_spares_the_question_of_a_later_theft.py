"""A gateway that was once removed by mistake, and brought back, raises no `theft_unanswered` when it is stolen later.

An admin retires a gateway with `--not-stolen`, and brings it back with `recover restate --keep`. Later a thief saves a false
version there, and a restatement leaves it out. All that it sent stays trusted, and the false version is read with no warning.
But the result does not say how to answer, and no alert stands. That is yard2 in another form, and breaks Q340 and Q356.

The cause: `thefts_open_by` (roster/src/open_thefts.rs) puts a machine among the `judged` for any removal or vouching by a
present admin, even one from an earlier time at which it was out.

Right: the alert stands, as it does if the gateway had never been removed (--control).
"""

# Play: 8 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir")])
ada("sync"), weir.put("level.csv", b"true\n", "--wait")
if FAULT:
    ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")
    ada("recover", "restate", "--keep", "weir", "--yes", data=phrase())
    assert within(60, lambda: weir("sync", ok=False).rc == 0), "the gateway does not come back"
weir.put("level.csv", b"false\n", "--wait")
ada("recover", "restate", "--without", "weir", "--yes", data=phrase())
assert within(60, lambda: ada("sync", ok=False).rc == 0), "the mesh does not settle"
read = ada("get", "weir/level.csv", ok=False)
verdict(read.out == b"false\n" and "theft_unanswered" not in ada.alerts(), f"alerts {ada.alerts()}; get: {read.said}")
