"""Under shares, a laptop with `--keep all` is `ready`, and its `sync` exits 0, while it holds none of a station's data.

A station's keepers are home servers that only dial. The rented archive that it uploaded to is drained and removed, as
the handbook says. Every archive is up. SHARES.md says to use such a laptop for a whole copy, but it never fetches those
objects, raises no alert, and cannot read them with no link.

That breaks P4, P15 and B4. Right: it fetches them through an archive that it can dial, as `get` and `pin` do, or `sync`
fails. With --control the rented archive stays.
"""

# Play: 30 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
A = rented + homes
ids = [gauge.put(f"f{n}", b"reading %d" % n, "--wait") for n in range(3)]
assert within(30, lambda: all(h.held() == 3 for h in homes))
if FAULT:
    retire(lap, A, [a for a in rented if a.held()])
whole = analyst(lap, "whole", "--keep", "all").start()
r = whole("sync", "--timeout", "30s", ok=False)
if r.rc:
    verdict(False, f"`sync` exits {r.rc}: {r.err[:200]}")
within(20, lambda: whole.held() == 3)
whole("sync")
s = whole.status()
for a in A:
    a.stop()
read = whole("get", "--stale", "gauge/f1", ok=False)
verdict(
    s["objects"]["held"] < 3,
    f"`sync` exits 0 twice; the laptop is {s['state']}, with alerts {s['alerts']}, and holds {s['objects']['held']} of "
    f"{s['objects']['known']} objects; with no link `get --stale` exits {read.rc}",
)
