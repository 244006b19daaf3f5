"""A founder's laptop that is put back from a backup made just after `init` starts a second list of archives, and
confirmed data is "not found".

A file is confirmed by `put --wait` on three archives, which are then off. The restored laptop admits five more, and
imports a colleague's courier's file, so that its roster has all eight. The five take the whole list over with no word
from the first three. On that laptop, and on a brand-new one, `get` then says "not found" (exit 1), and `ls` is empty
with exit 0 and no warning.

That breaks P32, P33 and B15. Right: the reads exit 3, as with --control, where the laptop is not put back.
"""

# Play: 20 s, race

from _core import *

ada = found()
backup = ada.image()
first = enrol(ada, "archive", ["a1", "a2", "a3"])
(gauge,), (cy,) = enrol(ada, "gateway", ["gauge"]), enrol(ada, "analyst", ["cy"])
for archive in first:
    archive.start()
settle(ada, first)
gauge.put("level.csv", b"1.42", "--wait")
cy("sync")
for archive in first:
    archive.stop()

FAULT and ada.restore(backup)
more = enrol(ada, "archive", [f"b{n}" for n in range(5)])
for archive in more:
    archive.start()
ada("sync", "--timeout", "10s", ok=False)
cy("export", ROOT / "stick")
ada("import", ROOT / "stick")
ada("sync", "--timeout", "10s", ok=False)
time.sleep(15)
(ben,) = enrol(ada, "analyst", ["ben"])
assert sum(it["role"] == "archive" and not it["removed"] for it in ben.j("members")) == 8
read, listing = ben("get", "gauge/level.csv", ok=False), ben("ls", ok=False)
verdict(
    read.rc == 1 or listing.rc == 0 and not listing.err and b"level.csv" not in listing.out,
    f"a new laptop's get exits {read.rc} with {read.err[:60]!r}; ls exits {listing.rc} with {listing.out[:40]!r} and the warning {listing.err[:60]!r}",
)
