"""A retired gateway's `export` skips the check for removals, although every archive answers it. Its unsent files then
open to a laptop whose removal was announced before. Nothing warns of that.

That export is what the plan of `remove` and the gateway's own `sync` advise, and neither says to import a fresh
courier's file first. INTERFACE.md says that `export` first asks the archives, and fails if it reaches too few.
THREAT_MODEL.md says that a gateway with a link so "misses no removal that is announced" (P65, Q323).

Cause: `needs_clearance_to_export` in sync/src/publisher/exporting.rs is false for a machine that is out, so
`start_check` gives `Passed`.

It would be right to refuse without `--offline`, or to warn. In the control the gateway is not retired.
"""

# Play: 10 s, steady

from _keys import *

ada, archives = mesh()
weir, ben = enrol(ada, "gateway", [Node("weir")]), enrol(ada, "analyst", [Node("ben")])
ada("sync"), ben("sync"), weir.put("before.csv", b"1\n", "--wait")
if FAULT:
    ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")
assert ada.j("remove", "ben", "--yes")[0]["announced"]

weir.put("after.csv", b"2\n")
exported = weir("export", ROOT / "stick", ok=False)
print(exported.rc, exported.out, exported.err)
if exported.rc or exported.err:
    verdict(False, "the export refuses or warns")
ada("import", ROOT / "stick"), archives[0]("sync")
opened = sorted(opened_by(ben.dir, [archives[0].dir], archives[0].dir))
assert "before.csv" in opened
verdict("after.csv" in opened, f"the removed laptop's keys open {opened}")
