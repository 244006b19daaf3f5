"""`tail --follow` drops a new reading in silence if it equals the last one and has anything like a date in it.

A rain gauge saves `tip.csv` once for each tip. Its row has no time, only a firmware version, an address or a serial
number; or it has the day alone; or the logger's clock is stuck. With --control, each row has a counter too.
"""

# Play: 20 s, race

from _client import Follower, put
from _mesh import FAULT, mesh, start, verdict, within

mesh()
start("gauge")
start("ada")
follower = Follower("gauge/", "--all")
KINDS = {
    "plain": "tip,0.2",
    "firmware": "tip,0.2,fw=1.4.12",
    "address": "tip,0.2,10.0.0.17",
    "serial": "tip,0.2,sn=20481133",
    "day": "2027-01-09,tip,0.2",
    "stuck": "2000-01-01 00:00:00,tip,0.2",
}
for tip in range(4):
    for kind, row in KINDS.items():
        put(f"{kind}/tip.csv", (row + ("" if FAULT else f",{tip}") + "\n").encode(), wait=False)
put("end.csv", b"end\n")
assert within(40, lambda: "end" in follower.rows())
follower.stop()
counts = {kind: sum(it["name"] == f"gauge/{kind}/tip.csv" for it in follower.lines) for kind in KINDS}
verdict(set(counts.values()) != {4}, f"of 4 tips each, it printed {counts}; warnings: {follower.warnings}")
