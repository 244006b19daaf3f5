"""One row with a date such as 04/01/2027, at one station, ends the flood alarm of every station.

`rows '*/level*' --last 1 --follow` exits 1 as soon as that row arrives, and prints no later reading of any gauge. A plain
query then gives no table at all, even with --stale.

It breaks P35 ("Trouble at one station never stops you from reading another"), Q14 and Q19. Right: the other station's new
row is printed, and the doubtful file is named. With --control the date is 2027-01-04.
"""

# Play: 10 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    gauge, weir = mesh.usual(gateways=("gauge", "weir"))
    admin, printed, told = mesh.admin, mesh.root / "printed", mesh.root / "told"
    admin.start()
    gauge.put("level-1.csv", b"time,Level\n2027-01-04 09:00,0.45\n", "--wait")
    with open(printed, "w") as output, open(told, "w") as errors:
        alarm = admin.spawn("rows", "*/level*", "--last", "1", "--follow", "--json", stdout=output, stderr=errors)
    until(lambda: "0.45" in printed.read_text(), "the follower does not begin")

    weir.put("level.csv", b"time,Level\n%s 10:00,0.3\n" % (b"04/01/2027" if FAULT else b"2027-01-04"), "--wait")
    gauge.put("level-2.csv", b"time,Level\n2027-01-04 11:00,2.31\n", "--wait")
    has_flood = lambda: "2.31" in printed.read_text()
    within(60, lambda: has_flood() or alarm.poll() is not None)
    code = alarm.poll()
    alarm.kill()
    verdict(has_flood() and code is None, f"the follower exits {code} with {told.read_text()!r}, and printed {printed.read_text()!r}")
