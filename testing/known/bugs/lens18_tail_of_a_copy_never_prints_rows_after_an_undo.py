"""`tail --follow` follows only the copy of a retracted log, and rightly leaves its rows out, with a warning. When the retraction
is undone, they never come.

It breaks Q172 and Q173. Right: they are printed after the undo. With --control nothing is retracted.
"""

# Play: 40 s, steady

import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within

ROWS = [f"2026-11-01 {hour:02}:00,{hour}\n" for hour in range(11)]

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, printed = mesh.admin, mesh.root / "printed"
    admin.start()
    first = gauge.put("first.csv", "".join(["time,level\n", *ROWS[:10]]).encode(), "--wait")
    if FAULT:
        admin.call("retract", first)
    gauge.put("copy.csv", "".join(["time,level\n", *ROWS]).encode(), "--wait")
    with open(printed, "w") as output:
        follower = admin.spawn("tail", "gauge/copy*", "--follow", "--all", stdout=output, stderr=subprocess.DEVNULL)
    until(lambda: ROWS[-1] in printed.read_text(), "the follower does not begin")
    if FAULT:
        admin.call("retract", "--undo", first)
    lacking = lambda: [it for it in ROWS if it not in printed.read_text()]
    within(30, lambda: not lacking())
    follower.kill()
    verdict(not lacking(), f"the follower never prints {len(lacking())} of {len(ROWS)} rows")
