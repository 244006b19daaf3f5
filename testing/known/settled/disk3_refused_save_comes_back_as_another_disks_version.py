"""After a save that the card failed, saving the name again makes a conflict with "another disk", and `get` exits 3.

The card fails one fsync, and then the truncation that would take the write back. `put` says "not saved", and to
restart. The operator does, and puts the file again, which is confirmed. The refused version is sent too, and nothing
says that the second came after it. There is only one disk.

That breaks B14 and P30. It would be right to read the confirmed version with no warning, as in the control, where only
the fsync fails.
"""

# Play: 5 s, steady

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge")])
faults = Faults()
assert faults.start(gauge)
size = 100_000 if "--large" in sys.argv else 100
gauge.put("state", os.urandom(size), "--wait")

faults.fail(FSYNCS | TRUNCATIONS, "/data/outbox/", 2 if FAULT else 1)
assert gauge("put", "--name", "state", "-", data=os.urandom(size), ok=False).rc == 1
faults.end()
gauge.stop()
gauge.start()
latest = os.urandom(size)
gauge.put("state", latest, "--wait")
gauge("sync")

read = lap("get", "gauge/state", ok=False)
verdict(read.out != latest or read.err, f"get exits {read.rc}: {' '.join(read.err.split())[:230]}")
