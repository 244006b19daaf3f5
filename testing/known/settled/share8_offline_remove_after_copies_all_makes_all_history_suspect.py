"""After `copies all`, an offline `remove --not-stolen` trusts none of a gateway's history.

Archives have filled up one after another, so no two have just the same stretch of a station's log. Every object is on
at least three. The admin goes back to `copies all`, syncs, and later removes the gateway with no link. The removal
trusts 0 objects, so every file of that station is left out of reads, on every laptop, until someone runs `vouch`.

That breaks KNOWN-LIMITS.md ("With no link, `remove` trusts what two archives had at the laptop's last sync") and
INTERFACE.md (`--not-stolen` "trusts all of it"). Right: the files stay readable, or the removal is refused. With
--control the admin does not give `copies all`.
"""

# Play: 40 s, race

from _share import *

A = [archive(f"a{i}", room=room) for i, room in enumerate(["1MB", "1500kB", "2MB"])]
lap, [gauge] = mesh(A, 3)
names = []


def save(data):
    names.append(f"p{len(names)}")
    gauge.put(names[-1], data, "--wait")


for i in range(3):
    for _ in range(9):
        save(os.urandom(60_000))
    A += [b.start() for b in enrol(lap, "archive", [archive(f"b{i}", room="1TB")])]
    settle(lap, A)
    time.sleep(3)
for _ in range(3):
    save(b"1.42")
if FAULT:
    lap("copies", "all", "--yes")
[ada] = enrol(lap, "analyst", [Node("ada")], "--admin")
lap("sync")
time.sleep(3)
seen = ada.j("sync")[0]["objects"]
assert (seen["known"], seen["below_three"]) == (30, 0), seen
for n in [lap] + A:
    n.stop()
r = ada("remove", "gauge", "--not-stolen", "--unclosed", "--yes", ok=False)
for a in A:
    a.start()
settle(ada, A)
unread = [n for n in names if ada("get", f"gauge/{n}", ok=False).rc]
verdict(
    unread,
    f"{len(unread)} of 30 files cannot be read by name; `remove` exited {r.rc} and said {r.err.splitlines()[1].strip()!r}",
)
