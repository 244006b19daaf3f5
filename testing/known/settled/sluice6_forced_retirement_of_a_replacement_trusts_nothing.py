"""`remove --not-stolen --force` makes all of an honest replacement gateway's history suspect, on a third admin's laptop.

It is reef11 with `--force`, which is what the command advises for a gateway that has died with unsent files. The founder has
left, a second admin has replaced a station's gateway, and a third retires the replacement. He says that all it wrote is true.
The command exits 0 and trusts nothing, so every laptop is refused the station's files. The plan does show that.
It breaks P96 and the help of both flags.

The cause: `Admin::plan_removal` (node/src/admin/remove.rs) raises `MayBePlanted` only if it `needs_proof`, which `--force` ends.

Right: all stays trusted, or the command is refused, as it is with no `--force` (--control).
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
ben, cy = enrol(ada, "analyst", [Node("ben"), Node("cy")], "--admin")
[first] = enrol(ada, "gateway", [Node("weir")])
ada("sync"), first.put("level.csv", b"2025\n", "--wait")
ben("remove", "ada", "--not-stolen", "--keep-deeds", "--keep", "cy", "--yes")
ben("keep", "--admitted-by", "ada", "--yes"), ben("remove", "weir", "--not-stolen", "--unclosed", "--yes")
[second] = enrol(ben, "gateway", [Node("weir-2")], "--replaces", "weir")
ben("sync"), second("sync"), second.put("level.csv", b"2026\n", "--wait")
assert cy("get", "weir/level.csv").out == b"2026\n"

removal = cy("remove", "weir-2", "--not-stolen", "--yes", *(["--force"] if FAULT else []), ok=False)
read = ben("get", "weir/level.csv", ok=False)
verdict(read.out != b"2026\n", f"remove exits {removal.rc}; get: {read.said}")
