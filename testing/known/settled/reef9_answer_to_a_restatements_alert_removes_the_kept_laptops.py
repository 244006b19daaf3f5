"""The command that a restatement advises, to end `theft_unanswered`, removes the laptops that the restatement has just kept.

An admin restates `--without ben --keep cy`, since ben had admitted cy. The result says to run `blindmesh remove ben` with
`--trust-before` or `--not-stolen`. That takes cy for ben's dependant again, and removes her for good. The plan does list her,
but the admin has decided that already, and `--yes` does not ask. It breaks Q356 and P114.

The cause: `Roster::plan_removal` (roster/src) goes by who admitted an analyst, and does not count a restatement's `--keep` as it
counts a removal's.

Right: the answer removes nobody, as it does after `remove ben --keep cy` (--control).
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), ben("sync")
[cy] = enrol(ben, "analyst", [Node("cy")])
ben.put("notes.txt", b"1\n", "--wait")
if FAULT:
    result = ada("recover", "restate", "--without", "ben", "--keep", "cy", "--yes", data=phrase())
else:
    result = ada("remove", "ben", "--keep", "cy", "--yes")
assert "runs `blindmesh remove ben` with --trust-before TIME or --not-stolen" in result.err, result.said

answer = ada("remove", "ben", "--not-stolen", "--yes")
out = [it["name"] for it in ada.j("members") if it["removed"]]
verdict("cy" in out, f"{out} are out: {answer.out.decode().splitlines()[0]}")
