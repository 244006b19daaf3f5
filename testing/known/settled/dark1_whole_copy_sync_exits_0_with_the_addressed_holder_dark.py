"""Under shares, the `sync` of a laptop with `--keep all` exits 0 while it holds none of a station's data.

The station's keepers are home servers that only dial, and are all up. The one holder that has an address is dark, so
six of seven archives answer. The laptop knows of the objects, fetches none, says `ready`, and cannot read them with
no link.

That breaks P4 and P15. Right: it fetches them through a go-between, as `get` does, or `sync` fails. With --control
an archive that holds nothing goes dark.
"""

# Play: 20 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
for n in range(3):
    gauge.put(f"f{n}", b"reading %d" % n)
gauge("sync")
assert within(30, lambda: all(h.held() == 3 for h in homes))
whole = analyst(lap, "whole", "--keep", "all")
for a in [a for a in rented if a.held()] if FAULT else [a for a in rented if not a.held()][:1]:
    a.stop(9)
r = whole.start()("sync", "--timeout", "30s", ok=False)
if r.rc:
    verdict(False, f"`sync` exits {r.rc}: {r.err[:200]}")
s = whole.status()
for a in rented + homes:
    a.stop(9)
read = whole("get", "--stale", "gauge/f1", ok=False)
verdict(
    read.out != b"reading 1",
    f"`sync` exits 0; the laptop is {s['state']}, and holds {s['objects']['held']} of "
    f"{s['objects']['known']} objects; with no link `get --stale` exits {read.rc}",
)
