"""After a gateway is killed, `sync` exits 0 though an earlier write is not announced, and a read gives the older
version.

Three of nine archives are cut off with the gateway. It saves `level.csv` again there, which is replicated and not
announced, so `sync` rightly exits 3. The gateway's link then leads to the six, and it sends them another file. It is
killed, as by a power cut, and starts again. `sync` now exits 0. A laptop with the six reads the old `level.csv`, with
exit 0 and no warning.

That breaks P3 and P4 ("`put --wait` and `sync` exit 0 only once the data is announced too. So a writer that waits loses
nothing"), P31 and B14. Right would be for `sync` to fail, or for the read to give the new version, warn or refuse.

With --control the gateway is stopped cleanly, and not killed.
"""

# Play: 15 s, race

from _core import *

ada, (gauge,), archives = mesh(9, proxied=True)
few, most = archives[:3], archives[3:]
is_replicated = lambda: gauge.status()["objects"]["unreplicated"] == 0
gauge.start()
gauge.put("level.csv", b"old", "--wait")
assert within(40, lambda: all(it.status()["objects"]["held"] == 1 for it in archives))

split(few + [gauge], most + [ada])
gauge.put("level.csv", b"new")
assert within(60, is_replicated)
assert gauge("sync", "--timeout", "40s", ok=False).rc == 3, "the write should be replicated, and not announced"

split(few, most + [ada, gauge])
gauge.put("other.csv", b"other")
assert within(60, is_replicated)
time.sleep(1)
gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
gauge.start()

sync = gauge("sync", "--timeout", "30s", ok=False)
read = ada("get", "gauge/level.csv", ok=False)
is_wrong = sync.rc == 0 and read.rc == 0 and not read.err and read.out != b"new"
verdict(
    is_wrong, f"sync exits {sync.rc}; get then exits {read.rc} with {read.out!r} and the warning {read.err[:100]!r}"
)
