"""Under shares, `recover keys` can never recover the capsules that only archives which dial hold.

A station's keepers are home servers that only dial, and the rented archive that it uploaded to has been drained and
removed. Every archive is up and is heard. `recover join` and `recover keys` miss each of the station's capsules, and
say to run again "when every archive can be reached", which never helps. Here the data still reads by its generation's
key. Data that needs the phrase would not.

That breaks P15 and INTERFACE.md's `recover keys`. Right: `missed` is 0. With --control the rented archive stays, and
another is retired.
"""

# Play: 10 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes()
A = rented + homes
for n in range(4):
    gauge.put(f"f{n}", b"reading %d" % n, "--wait")
assert within(30, lambda: all(h.held() == 4 for h in homes))
retire(lap, A, [a for a in rented if a.held()] if FAULT else [a for a in rented if not a.held()][:1])
lap.stop()
new = Node("new")
new("recover", "join", "--phrase-file", ROOT / "phrase", "--name", "new", "--from", homes[0].dir)
new.start()
assert within(60, lambda: new.status()["holders"]["live"] == len(A))
runs = [new.j("recover", "keys", "--phrase-file", ROOT / "phrase", ok=False)[0]["missed"] for _ in range(3)]
verdict(runs[-1], f"with {new.status()['holders']}, three runs of `recover keys` missed {runs} of 4 capsules")
