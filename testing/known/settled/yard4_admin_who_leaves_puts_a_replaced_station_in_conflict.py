"""An admin leaves with `--not-stolen --keep-deeds`. She had admitted a replacement gateway, which has since been retired.

Every read of that station must be as it was. In the control the replacement is still a member.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
[first] = enrol(ada, "gateway", [Node("weir", *WATCH)])
ada("sync"), append(LOGGER / "level.csv", rows(0, 50)), first.start()("sync"), first.stop()
ada("remove", "weir", "--not-stolen", "--unclosed", "--yes")
[second] = enrol(ada, "gateway", [Node("weir-2", *WATCH)], "--replaces", "weir")
second("sync"), append(LOGGER / "level.csv", rows(50, 50)), second.start()("sync"), second.stop()
if FAULT:
    ada("remove", "weir-2", "--not-stolen", "--unclosed", "--yes")
assert ben("get", "weir/level.csv").out == rows(0, 100)

ben("remove", "ada", "--not-stolen", "--keep-deeds", "--yes"), ben("keep", "--admitted-by", "ada", "--yes"), ben("sync")
read = ben("get", "weir/level.csv", ok=False)
assert "theft_unanswered" not in ben.alerts()
verdict(read.rc or read.out != rows(0, 100), f"get exits {read.rc}: {read.err}")
