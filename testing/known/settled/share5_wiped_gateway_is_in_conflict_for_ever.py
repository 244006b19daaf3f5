"""Under shares, a wiped gateway is never shown its old card's last batch, so a name that it saves again is refused for
ever.

A station's keepers are home servers that only dial, and the rented archive that it uploaded to has been drained and
removed. Every archive is up. Its card is wiped, it syncs, and it saves a name again. Every read of the name exits 3
with a conflict, however often it syncs and saves again.

That breaks P61, P38 (the next write, after a sync, ends it) and P15. Right: the read gives the new version. With
--control the rented archive stays.
"""

# Play: 60 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
A = rented + homes
for n in range(3):
    gauge.put("level.csv", b"old %d" % n, "--wait")
assert within(30, lambda: all(h.held() == 3 for h in homes))
if FAULT:
    retire(lap, A, [a for a in rented if a.held()])
gauge.wipe()
codes = []
for n in range(5):
    gauge("sync")
    gauge.put("level.csv", b"new %d" % n, "--wait")
    time.sleep(2)
    r = lap("get", "gauge/level.csv", ok=False)
    codes.append(r.rc)
verdict(
    r.rc or r.out != b"new 4",
    f"after each of five syncs and writes, `get` exits {codes}; the last said {r.err[-330:-150]!r}",
)
