"""A `write-off` on a gateway, even one that fails, makes `sync` exit 0 for a write that is not announced.

Three of seven archives are cut off with the gateway. It saves `level.csv` again, and `put --wait` rightly exits 3. The
operator runs `write-off` on the gateway, as the handbook says to for `saved_lost` or `cloned`. That exits 1, and says
that it can do nothing while archives are dark. But `sync` now exits 0, and a laptop with the other four archives reads
the old `level.csv`, with exit 0 and no warning.

That breaks P3 and P4 ("`put --wait` and `sync` exit 0 only once the data is announced too"). Nothing is lost here, so
there is nothing to write off. Right would be for `sync` to go on failing, or for the read to give the new version, warn
or refuse.

With --control no `write-off` is run.
"""

# Play: 10 s, race

from _core import *

ada, (gauge,), archives = mesh(7, proxied=True)
gauge.start()
gauge.put("level.csv", b"old", "--wait")
assert within(40, lambda: all(it.status()["objects"]["held"] == 1 for it in archives))

split(archives[:3] + [gauge], archives[3:] + [ada])
assert gauge.may_put("level.csv", b"new", "--wait").rc == 3, "the write should be replicated, and not announced"
write_off = gauge("write-off", ok=False).rc if FAULT else None

sync = gauge("sync", "--timeout", "30s", ok=False)
read = ada("get", "gauge/level.csv", ok=False)
is_wrong = sync.rc == 0 and read.rc == 0 and not read.err and read.out != b"new"
verdict(
    is_wrong,
    f"write-off exits {write_off}, sync {sync.rc}, and get {read.rc} with {read.out!r} and the warning {read.err[:100]!r}",
)
