"""Under shares, a laptop with `--keep all` cannot fetch a station whose keepers only dial, while the one holder with an
address is dark. Six of seven archives answer, and `get` reads those files through a go-between, but `sync` exits 3.

It is what the fix of dark1 leaves, and breaks P15. Right: `sync` fetches them. With --control an archive that holds
nothing goes dark.
"""

# Play: 40 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
files = {"f0": b"reading 0", "f1": b"reading 1", "large": os.urandom(5_000_000)}
for name, data in files.items():
    gauge.put(name, data)
gauge("sync")
assert within(30, lambda: all(h.held() == 3 for h in homes))
whole = analyst(lap, "whole", "--keep", "all")
for a in [a for a in rented if a.held()] if FAULT else [a for a in rented if not a.held()][:1]:
    a.stop(9)
assert lap("get", "gauge/f1").out == b"reading 1"
r = whole.start()("sync", "--timeout", "30s", ok=False)
held = whole.held()
for a in [*rented, *homes, whole]:
    a.stop(9)
unread = [name for name, data in files.items() if whole("get", "--stale", f"gauge/{name}", ok=False).out != data]
verdict(
    r.rc or held < 3 or unread,
    f"`sync` exits {r.rc}, with {held} of 3 objects held: {r.err[:200]}; after a crash, with no link, it cannot read {unread}",
)
