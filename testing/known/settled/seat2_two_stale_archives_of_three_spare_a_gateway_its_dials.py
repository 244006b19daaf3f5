"""Two of three archives vouch for an old roster, and a gateway that trusts their seats publishes to a removed laptop.

a1 is cut off, and is replaced without hearing of it. Then `ben` is removed, and that is announced. a2 is put back from a
backup, and reaches only a1, which tells it that it has caught up. The gateway was off throughout, and can dial all three.

Right would be for it to dial a3, which has the removal, before its first batch.

With --control a2 keeps its disk.
"""

# Play: 30 s, race

from _core import *

ada, (gauge,), archives = mesh(3, proxied=True)
a1, a2, a3 = archives
(ben,) = enrol(ada, "analyst", ["ben"], proxied=True)
gauge.link.block([a3])
gauge.start()
gauge.put("level.csv", b"before")
settle(ada, archives)
assert within(60, lambda: ben("get", "gauge/level.csv", ok=False).out == b"before")
gauge.stop()
a2.stop()
backup = a2.image()
a2.start()("sync")

split([a2, a3, ada], [a1, ben, gauge])
(a4,) = enrol(ada, "archive", ["a4"], proxied=True)
split([a2, a3, a4, ada], [a1, ben, gauge])
a4.start()
ada("remove", "a1", "--not-stolen", "--force", "--yes", "--sync-timeout", "20s")
settle(ada, [a2, a3, a4])
assert ada.j("remove", "ben", "--yes", "--trust-nothing", "--sync-timeout", "60s")[0]["announced"]

a2.stop()
if FAULT:
    a2.restore(backup)
split([a3, a4, ada], [a1, a2, ben, gauge])
a2.start()("sync", "--timeout", "20s", ok=False)
gauge.link.block([])
gauge.put("level.csv", b"after the removal")
sync = gauge("sync", "--timeout", "15s", ok=False)

read = ben("get", "--stale", "gauge/level.csv", ok=False)
verdict(read.out == b"after the removal", f"sync exits {sync.rc}; the removed laptop reads {read.out!r}")
