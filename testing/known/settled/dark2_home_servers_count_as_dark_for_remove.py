"""`remove` takes every archive that only dials for a dark one, so no home server of three can be retired.

Five archives have addresses and three only dial. All are up, and have everything. `remove home0 --not-stolen` exits
1: "these archives do not answer: home0, home1, home2". With --dead there are two homes, and the archive that is
removed is a dead one with an address. Both worked at 3246982c. The script then follows the advice to add --force,
and reads.

That breaks P15 and P27. Right: the archive is removed. With --control the homes have addresses too.
"""

# Play: 20 s, race

from _share import *

DEAD = "--dead" in sys.argv
homes = [archive(f"home{i}", None, listens=not FAULT) for i in range(2 if DEAD else 3)]
A = [archive(f"a{i}", None) for i in range(5)] + homes
lap, [gauge] = mesh(A, 0)
gauge.put("f", b"1", "--wait")
assert within(30, lambda: all(a.held() == 1 for a in A) and lap.status()["holders"]["live"] == len(A))
leaving = A[0] if DEAD else homes[0]
if DEAD:
    leaving.stop(9)
r = lap("remove", leaving.name, "--not-stolen", "--yes", ok=False)
if r.rc:
    say("the laptop's own status:", lap.status()["holders"])
    say("with --force:", lap("remove", leaving.name, "--not-stolen", "--yes", "--force").err)
    for words in ["get", "gauge/f"], ["ls"], ["get", "gauge/none"]:
        read = lap(*words, ok=False)
        say(words, read.rc, read.out, read.err)
    say(lap.alerts())
verdict(r.rc != 0, f"`remove {leaving}` exits {r.rc}: {r.err[-240:]}")
