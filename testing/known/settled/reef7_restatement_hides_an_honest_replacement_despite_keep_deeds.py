"""A restatement with `--keep-deeds` makes the whole history of an honest, retired replacement gateway suspect.

An admin replaced a station's gateway, and retired the replacement with `--not-stolen` in its turn. Her laptop is then stolen,
and the thief removes another gateway. The handbook says to restate with `--undo-removals`, and with a `--without` for each
machine that must stay out. `--keep-deeds` promises to keep what she trusted. Yet nothing of the replacement is trusted any
more, and its station's files are refused. No alert stands. It breaks P88 and P96.

The cause: `plan_restatement` (node/src/admin/restate.rs) takes any replacement that is named, and that the leaving admin
admitted and removed, for `planted`. `restate` signs that cut-off after `adopt`, whatever `keep_deeds` says.

Right: reads are as they were, as they are if the other admin had admitted the replacement (--control).
"""

# Play: 8 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
first, ford = enrol(ada, "gateway", [Node("weir"), Node("ford")])
ada("sync"), first.put("level.csv", b"2025\n", "--wait")
ben("remove", "weir", "--not-stolen", "--unclosed", "--yes"), ada("sync")
[second] = enrol(ben if FAULT else ada, "gateway", [Node("weir-2")], "--replaces", "weir")
ben("sync"), ada("sync"), second("sync")
second.put("level.csv", b"2026\n", "--wait"), second.put("flow.csv", b"2026\n", "--wait")
ben("remove", "weir-2", "--not-stolen", "--unclosed", "--yes")
before = ada.mirror("weir/")
ids = [it["id"] for it in ada.j("members") if it["removed"]]

# The thief has ben.
ben("remove", "ford", "--not-stolen", "--unclosed", "--yes")
without = [word for it in ["ben", *ids] for word in ("--without", it)]
ada("recover", "restate", *without, "--undo-removals", "--keep-deeds", "--yes", data=phrase())
assert within(60, lambda: ada("sync", ok=False).rc == 0), "the mesh does not settle"
after = ada.mirror("weir/")
verdict(after.rc or after.files != before.files, f"alerts {ada.alerts()}; get -r gives {after.files}, {after.said}")
