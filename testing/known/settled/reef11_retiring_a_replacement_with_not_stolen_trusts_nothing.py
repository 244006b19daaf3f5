"""`remove --not-stolen` makes all of an honest replacement gateway's history suspect, on a third admin's laptop.

The founder admitted two admins, and has left with `--not-stolen --keep-deeds`. One of them did that, kept her machines, and
later replaced a station's gateway. The other retires that replacement with `--not-stolen`, which says "all that they wrote is
true". The command exits 0 and trusts nothing, so every laptop is refused the station's files. The plan does show that.
It breaks P96 and the flag's help.

The cause: `Admin::usual_cutoff` (node/src/admin/trust.rs) gives `Cutoff::Nothing` for a replacement that this laptop cannot account
for, even if the operator has said that it was not stolen. This laptop cannot account for its colleague until it runs `keep` too.

Right: all stays trusted, or the command is refused. It does stay trusted if the first of the two retires it (--control).
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
[first] = enrol(ada, "gateway", [Node("weir")])
ada("sync"), first.put("level.csv", b"2025\n", "--wait")
(
    ben("remove", "ada", "--not-stolen", "--keep-deeds", "--keep", "cy", "--yes"),
    ben("keep", "--admitted-by", "ada", "--yes"),
)
ben("remove", "weir", "--not-stolen", "--unclosed", "--yes")
[second] = enrol(ben, "gateway", [Node("weir-2")], "--replaces", "weir")
ben("sync"), second("sync"), second.put("level.csv", b"2026\n", "--wait")
assert cy("get", "weir/level.csv").out == b"2026\n"

removal = (cy if FAULT else ben)("remove", "weir-2", "--not-stolen", "--unclosed", "--yes", ok=False)
read = ben("get", "weir/level.csv", ok=False)
verdict(read.out != b"2026\n", f"remove: {removal.said}; get: {read.said}")
