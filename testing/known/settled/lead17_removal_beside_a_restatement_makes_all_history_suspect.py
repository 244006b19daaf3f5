"""An honest `remove --not-stolen` that is concurrent with a restatement makes the station's whole replicated history
suspect.

The founder has appointed two admins, and has left in the ordinary way. One retires a gateway with no link, and is told
"1 object trusted, 0 suspect". The other restates the roster meanwhile, and keeps both admins. Once they have synced,
the removal holds, and what it trusted does not: `get` of a confirmed file exits 1, and no alert is raised.

That breaks P86 (concurrent removals all take effect), P32 and P82. Right: the file reads, as with --control, where the
founder has not left.
"""

# Play: 10 s, steady

from _keys import *

ada, archives = mesh()
cy, di = enrol(ada, "analyst", [Node("cy"), Node("di")], "--admin")
old = enrol(ada, "gateway", [Node("old")])
old.put("level.csv", b"1.42", "--wait")
cy("sync")
if FAULT:
    cy("remove", "ada", "--not-stolen", "--keep-deeds", "--keep", "di", "--yes")
    cy("keep", "--admitted-by", "ada", "--yes")
di("sync")
assert "1 object trusted, 0 suspect" in di("remove", "old", "--not-stolen", "--unclosed", "--yes", "--sync-timeout", "0s").err
cy("recover", "restate", "--yes", "--phrase-file", ROOT / "phrase")
assert within(60, lambda: cy("get", "old/level.csv", ok=False).rc == 0)
di("sync"), cy("sync")
read = cy("get", "old/level.csv", ok=False)
verdict(
    read.out != b"1.42",
    f"get exits {read.rc} with {read.out} {read.err[:70]!r}; alerts: {[it['code'] for it in cy.status()['alerts']]}",
)
