"""Seven archives are split three from four. A gateway on the small side saves, and `events` and `status` call that
replicated. A laptop on the other side gets the older version with no warning, and "not found" for a new name. That
breaks P31 to P33 and B14.

Right: nothing is called replicated until every certain read has it, or the read warns.
"""

# Play: 15 s, race

from _known import *

walls = []
mesh = Mesh(
    7, prepare=lambda it: walls.extend([Firewall([*it.A[:3], it.gauge], it.A), Firewall([*it.A[3:], it.ada], it.A)])
)
gauge = mesh.gauge.start()
gauge.put("level.txt", b"old", "--wait")
mesh.spread()
events = gauge.follow("events")
until(lambda: events, "events does not begin")
if FAULT:
    walls[0].allow(mesh.A[:3])
    walls[1].allow(mesh.A[3:])
ids = {gauge.put("level.txt", b"new"), gauge.put("alarm.txt", b"flood")}
is_told = within(60, lambda: ids <= {each for it in events if it["event"] == "replicated" for each in it["ids"]})
time.sleep(10)
read, other = mesh.ada.may("get", "gauge/level.txt"), mesh.ada.may("get", "gauge/alarm.txt")
is_told = is_told or gauge.count("unreplicated") == 0
verdict(
    is_told and (is_silent(read) and read.out != b"new" or other.rc == 1),
    f"called replicated: {is_told}; 10 s later, get: {said(read)}; the new name: {said(other)}",
)
