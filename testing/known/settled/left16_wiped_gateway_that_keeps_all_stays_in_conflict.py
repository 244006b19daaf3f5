"""Under shares, the name of a wiped gateway with `--keep all` stays a conflict with every archive up, if its usual archive
was off when it returned. Such a gateway names no runs at a visit, so its new archive never fetches the old card's last
batch to show it. A laptop that writes is in the same case.

It is what the fix of dark9 leaves, and breaks P38 and P61. Right: the next write, after a sync, ends the conflict, as
it does if the holder stays up (--control).
"""

# Play: 60 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
open(gauge.dir / "config.toml", "a").write('keep = "all"\n')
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
