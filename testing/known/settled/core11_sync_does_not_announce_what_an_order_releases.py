"""A `sync` that brings the order to release held-back files sends them, and exits 0 without asking whether they are
announced.

An order holds back `*.raw`, and the gateway saves a new version of one. An admin takes the setting back. Three of seven
archives are then cut off with the gateway, whose next `sync` collects that order, replicates the file, and exits 0 with
nothing held back or unreplicated. But its wait for the announcement had ended before the order was carried out. A
laptop with the other four archives reads the old version, with exit 0 and no warning.

That breaks P4 ("`put --wait` and `sync` exit 0 only once the data is announced too"). Right would be for `sync` to exit
3, as it does for any other file, or for the read to give the new version, warn or refuse.

With --control nothing is held back.
"""

# Play: 10 s, race

from _core import *

ada, (gauge,), archives = mesh(7, proxied=True)
gauge.put("sonar.raw", b"old", "--wait")
gauge("sync")
ada("set", "gauge", "hold-back=*.raw" if FAULT else "hold-back=*.wav")
assert within(40, lambda: gauge("sync") and ada.j("orders", "gauge")[0]["state"] == "applied")
assert within(40, lambda: all(it.status()["objects"]["held"] == 1 for it in archives))

gauge.link.block(archives)
gauge.put("sonar.raw", b"new")
assert gauge.status()["objects"]["held_back"] == int(FAULT)
assert ada.j("set", "gauge", "hold-back=default")[0]["synced"]
time.sleep(3)
split(archives[:3] + [gauge], archives[3:] + [ada])

sync = gauge("sync", "--timeout", "60s", "--json", ok=False)
left = json.loads(sync.out)["objects"]["unreplicated"] if sync.out else None
read = ada("get", "gauge/sonar.raw", ok=False)
is_wrong = sync.rc == 0 and left == 0 and read.rc == 0 and not read.err and read.out != b"new"
verdict(
    is_wrong,
    f"sync exits {sync.rc} with {left} unreplicated; get then exits {read.rc} with {read.out!r} and the warning {read.err[:100]!r}",
)
