"""Among five archives, one that is restored from a backup lets a gateway publish to a laptop whose removal it had seen.

`ben` is removed while a4 and a5 are cut off. `remove` says that this is announced, and the gateway syncs and hears of
it. Then a1 and a2 go dark, a3 is put back from a backup, and the gateway's card is put back from an image that was not
of a clean stop. a3 is unsure, since it cannot make a certain read, but its answer counts in the gateway's start check
all the same, because that asks for no certain read among five archives or fewer. The gateway publishes under the old
generation, and `ben` reads the new file.

That breaks B7, B15 ("catches up before it votes or answers") and the threat model's "an old disk cannot make a gateway
miss an announced removal, unless it had stopped cleanly and no quorum is in reach". Right would be for the gateway to
keep the file until it has heard an archive that has the removal.

With --control a3 keeps its disk.
"""

# Play: 10 s, race

from _core import *

ada, (gauge,), archives = mesh(5, proxied=True)
a1, a2, a3, a4, a5 = archives
(ben,) = enrol(ada, "analyst", ["ben"], proxied=True)
gauge.start()
gauge.put("level.csv", b"before", "--wait")
settle(ada, archives)
assert ben("get", "gauge/level.csv").out == b"before"
gauge.stop(signal.SIGKILL)
a3.stop()
card, backup = gauge.image(), a3.image()
a3.start()("sync")

split([a1, a2, a3, ada, gauge], [a4, a5, ben])
assert ada.j("remove", "ben", "--yes", "--trust-nothing", "--sync-timeout", "20s")[0]["announced"]
gauge("sync")
assert any(it["name"] == "ben" and it["removed"] for it in gauge.j("members"))

for it in a1, a2, a3:
    it.stop()
if FAULT:
    a3.restore(backup)
assert within(20, lambda: gauge.status()["state"] == "stopped")
time.sleep(1)
gauge.restore(card)
split(archives + [gauge, ben])
a3.start(), gauge.start()
gauge.put("level.csv", b"after the removal")
sync = gauge("sync", "--timeout", "30s", ok=False)

read = ben("get", "--stale", "gauge/level.csv", ok=False)
verdict(read.out == b"after the removal", f"sync exits {sync.rc}; the removed laptop reads {read.out!r}")
