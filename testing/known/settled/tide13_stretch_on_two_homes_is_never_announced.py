"""Under shares, with one of nine archives dark, some replicated writes are never announced. Every later `sync` waits
for 45 s, and says that too few archives are in reach.

A keeper is dark, so a second home server stands in. The gateway's archive loses power before it has announced the last
few writes, and is back at once. The stand-in is asleep for the next write, and the gateway then loses power too. All
three holders are up again, and have lost nothing. In a storm with a third of the archives dark, the stand-in changes by
itself, and this stops about one gateway in twenty. That breaks Q5, Q8, Q46 and P4.

The cause: `wish_for` (sync/src/quorum/sweep.rs) wishes only for the last part of a run that two others share. A home
could wish for its own part, but needs connections to both other holders, and two homes have none to each other.

Right: `sync` succeeds, as it does if the archive does not lose power (--control).
"""

# Play: 60 s, race

from _share import *

first, dark = archive("first", "10000TB", ask=["--fast"]), archive("dark", "10000TB")
keeper, stand_in = archive("keeper", "10000TB", listens=False), archive("attic", "2TB", listens=False, ask=["--sleeps"])
A = [first, dark, keeper, stand_in] + [archive(f"small{i}", "100MB") for i in range(5)]
lap, [gauge] = mesh(A, 3)
dark.stop()
gauge.start()("sync")


def save(name):
    id = gauge.put(name, os.urandom(100))
    assert within(30, lambda: gauge.status()["objects"]["unreplicated"] == 0, 0.02)
    return id


# A small archive stands in until the first has heard from the home.
until(lambda: holders(A, save("early")) == [first, keeper, stand_in], "the home does not stand in")
ids = [save(f"reading{n}") for n in range(8)]
if FAULT:
    first.stop(9)
else:
    time.sleep(10)
stand_in.stop()
FAULT and first.start()
assert within(60, lambda: first.status()["state"] == "ready")
ids.append(save("later"))
time.sleep(12)
# After a power cut, the gateway asks about all that it has sent as one run.
gauge.stop(9)
stand_in.start()
time.sleep(8)
assert holders(A, ids[-2]) == [first, keeper, stand_in]
sync = gauge("sync", "--timeout", "20s", ok=False)
verdict(sync.rc, f"`sync` exits {sync.rc}: {sync.err[:150]}")
