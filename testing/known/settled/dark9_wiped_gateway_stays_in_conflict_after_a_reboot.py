"""Under shares, a wiped gateway's name stays a conflict with every archive up, if its usual archive was off when it
returned.

The keepers are homes that only dial. While the one holder with an address is off, the wiped gateway goes to another
archive, which has none of the old card's batches. The first comes back. However often the gateway then syncs and
saves the name again, `get` exits 3.

That breaks P38 ("the next write of the name, after a sync, ends that") and P61. With --control the holder stays up.
"""

# Play: 60 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
gauge.put("f", b"old card", "--wait")
assert within(30, lambda: all(h.held() == 1 for h in homes) and gauge.status()["state"] == "stopped")
time.sleep(1)
off = [a for a in rented if a.held() and FAULT]
for a in off:
    a.stop(9)
gauge.wipe()
gauge("sync"), gauge.put("f", b"new card", "--wait")
for a in off:
    a.start()
settle(lap, rented + homes)


def is_read():
    gauge("sync"), gauge.put("f", text := os.urandom(8), "--wait")
    return lap("get", "gauge/f", ok=False).out == text


verdict(not within(30, is_read, 5), f"`get` says: {lap('get', 'gauge/f', ok=False).err[:200]!r}")
