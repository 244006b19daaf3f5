"""A restatement voids every earlier decision of an admin who stays, if the admin who once appointed it is not listed.

The founder Ada appoints Cy, and later leaves in the ordinary way. Cy vouches for a retired gateway's data, takes back a
retraction, invites a guest and becomes the librarian. All reads work. Cy then restates the roster, leaving nobody out,
and is an admin throughout. Now the vouched station's replicated history is suspect, and `get` exits 1; the other file
is refused as "retracted by an admin who has since been removed"; the guest is told that "the admin who gave it is out";
and there is no librarian. The plan names only the first of these, and with a false reason ("too many pieces to list").

That breaks rules 6 and 10 of DESIGN.md (decisions count while their admin is one), P82 and P44 (data comes back with
`vouch` and `--undo`), P88 (what ends is listed). It would be right if all read as before. With --control Ada is still a
member.
"""

# Play: 10 s, steady

from _keys import *

ada, archives = mesh()
cy = enrol(ada, "analyst", [Node("cy")], "--admin")
old, weir = enrol(ada, "gateway", [Node("old"), Node("weir")])
old.put("level.csv", b"1.42", "--wait")
reading = weir.put("level.csv", b"1.57", "--wait")
cy("sync")
if FAULT:
    cy("remove", "ada", "--not-stolen", "--keep-deeds", "--yes")
    cy("keep", "--admitted-by", "ada", "--yes")
cy("remove", "old", "--trust-nothing", "--yes"), cy("vouch", "old")
cy("retract", reading), cy("retract", "--undo", reading)
cy("librarian", "appoint", "cy")
sam = enrol(cy, "guest", [Node("sam")], "--stations", "weir")


def state():
    cy("sync")
    reads = {"vouched": (cy, "old"), "restored": (cy, "weir"), "guest": (sam, "weir")}
    codes = {what: node("get", f"{station}/level.csv", ok=False).rc for what, (node, station) in reads.items()}
    return codes | {"librarians": cy.status().get("librarians", [])}


before = state()
assert before == {"vouched": 0, "restored": 0, "guest": 0, "librarians": ["cy"]}
cy("recover", "restate", "--yes", "--phrase-file", ROOT / "phrase")
weir.put("later.csv", b"1.61")
assert within(60, lambda: weir("sync", ok=False).rc == 0 == cy("get", "weir/later.csv", ok=False).rc)
after = state()
verdict(after != before, f"exit codes before the restatement {before}, and after it {after}")
