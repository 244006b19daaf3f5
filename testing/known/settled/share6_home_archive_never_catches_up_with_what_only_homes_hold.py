"""Under shares, an archive that only dials and declares no room stays `catching_up` for ever, empty and with no alert.

A station's keepers are home servers that only dial, and the rented archive that it uploaded to has been drained and
removed. Every archive is up. A further home server is admitted with no room, which SHARES.md advises for a whole copy.
It cannot connect to the holders, no archive fetches for it, `sync` times out, and nothing says why.

That breaks P19, P26 (catching up never deadlocks) and P15. Right: it gets everything, or at least an alert says why
not. With --control the rented archive stays.
"""

# Play: 85 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
A = rented + homes
for n in range(3):
    gauge.put(f"f{n}", b"reading %d" % n, "--wait")
assert within(30, lambda: all(h.held() == 3 for h in homes))
if FAULT:
    retire(lap, A, [a for a in rented if a.held()])
[attic] = enrol(lap, "archive", [archive("attic", room=None, listens=False)])
attic.start()
r = attic("sync", "--timeout", os.environ.get("WAIT", "75s"), ok=False, limit=1000)
s = attic.status()
verdict(
    s["objects"]["held"] < 3 and not s["alerts"],
    f"`sync` exits {r.rc}; the archive is {s['state']}, holds {s['objects']['held']} of "
    f"{s['objects']['known']}, has {s['shares']['to_fetch']} to fetch, hears {s['holders']}, and has the alerts {attic.alerts()}; the admin has {lap.alerts()}",
)
