"""Under shares, a laptop with `--keep all` could not fetch a station whose keepers only dial, while the one holder with an
address was dark. Six of seven archives answered, and `get` read those files through a go-between, but `sync` exited 3.

That broke P15. Right: `sync` fetches them. With --control an archive that holds nothing goes dark.
"""

# Play: 40 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
for n in range(3):
    gauge.put(f"f{n}", b"reading %d" % n)
gauge("sync")
assert within(30, lambda: all(h.held() == 3 for h in homes))
whole = analyst(lap, "whole", "--keep", "all")
for a in [a for a in rented if a.held()] if FAULT else [a for a in rented if not a.held()][:1]:
    a.stop(9)
assert lap("get", "gauge/f1").out == b"reading 1"
r = whole.start()("sync", "--timeout", "30s", ok=False)
verdict(r.rc or whole.held() < 3, f"`sync` exits {r.rc}, with {whole.held()} of 3 objects held: {r.err[:200]}")
