"""Answering `theft_unanswered` with `--not-stolen`, on a new laptop with no link, makes all the machine's history suspect.

An admin retired a gateway, and was later removed herself, so the alert names that gateway. Its files read as usual. A new admin
joins with a ticket, which needs no network, sees the alert, and answers it: `remove weir --not-stolen`, "all that they wrote is
true". The plan says "0 objects trusted, 0 suspect". Once that laptop has synced, no laptop reads any of the station's files,
and no alert stands. It breaks Q338, Q340 and Q356.

The cause: `Roster::plan_removal` (roster/src/theft.rs) makes a target of a machine that only a former admin or a restatement has
put out. So `Admin::plan_removal` signs a fresh removal with the runs that this laptop knows of, in place of those that are trusted.

Right: the answer takes no trust away, as `deny_theft` takes none. So it is if the laptop has a link (--control).
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
[weir] = enrol(ada, "gateway", [Node("weir")])
ada("sync"), weir.put("level.csv", b"1.42\n", "--wait")
ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")
ben("remove", "ada", "--yes"), ben("keep", "--admitted-by", "ada", "--yes")
assert ben("get", "weir/level.csv").out == b"1.42\n"

[cara] = enrol(ben, "analyst", [Node("cara")], "--admin")
ben("sync")
if "--synced" in sys.argv:
    cara("sync")
assert "theft_unanswered" in cara.alerts()
cara("remove", "weir", "--not-stolen", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
cara("sync")
read = ben("get", "weir/level.csv", ok=False)
verdict(read.out != b"1.42\n", f"alerts {ben.alerts()}; get: {read.said}")
