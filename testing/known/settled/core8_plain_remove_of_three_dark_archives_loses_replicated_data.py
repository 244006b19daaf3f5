"""`remove` takes three archives that are only cut off, with no `--force`, and replicated data is lost with no alert.

Three of nine archives are cut off with a gateway, which goes on replicating to them, as it should. It is told that "the
data is safe, since three archives have it", and its disk budget lets it drop its own copy. An admin on the other side
removes the three dark archives. She gives no `--force`, and the plan warns of nothing. No machine has failed. But when
the network heals, the mesh takes no data from archives that are out. The object is on no member, `get` gives the older
version with exit 0 and no warning, a read by its id says "not found", and no member raises an alert.

That breaks P27 ("`remove` of an archive refuses, without `--force`, if any object would be left on fewer than three",
or "if too few archives answer for it to tell"), B16 and B12. A certain read shows only what is announced, and any three
dark archives may hold more. Right would be for `remove` to refuse, or for the data to reach the members once the
network heals.

With --control only two of the three are removed.
"""

# Play: 55 s, race

from _core import *

ada, (gauge,), archives = mesh(9, proxied=True)
few, most = archives[:3], archives[3:]
gauge.start("--disk-budget", "1MB")
gauge.put("level.csv", b"old", "--wait")
assert within(40, lambda: all(it.status()["objects"]["held"] == 1 for it in archives))

split(few + [gauge], most + [ada])
saved = gauge.j("put", "--wait", "--name", "level.csv", "-", data=b"new", ok=False)[0]["id"]
for number in range(3):
    gauge.put(f"{number}.jpg", os.urandom(1_500_000))
assert within(60, lambda: gauge.status()["objects"]["unreplicated"] == 0)

removal = ada("remove", *(few if FAULT else few[:2]), "--yes", "--not-stolen", ok=False)

split(archives + [gauge, ada])
gauge.put("later.csv", b"later")
gauge("sync", "--timeout", "30s", ok=False)
within(35, lambda: ada("get", "gauge/level.csv", ok=False).out == b"new")
by_name, by_id = ada("get", "gauge/level.csv", ok=False), ada("get", saved, ok=False)
alerts = {it["code"] for node in most + [gauge] for it in node.status()["alerts"]}
verdict(
    by_id.out != b"new",
    f"remove exits {removal.rc}; after the heal, get exits {by_name.rc} with {by_name.out!r} and the warning {by_name.err[:60]!r}, "
    f"get ID exits {by_id.rc}, and the members' alerts are {sorted(alerts)}",
)
