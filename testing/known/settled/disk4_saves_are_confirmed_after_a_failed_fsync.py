"""After an fsync has failed, a gateway goes on confirming saves, if they have another priority than the one that
failed.

A picture's save fails its fsync. The gateway raises `disk_failed`, and logs that nothing more is stored. A small file
is then confirmed on the same card, in the same folder, by the same process. So a script, or --watch-delete, gives up
its only other copy to a card that is known to drop writes.

That breaks P8 (nothing is acknowledged after a failed fsync). It would be right to refuse it, as the control's second
picture is refused.
"""

# Play: 5 s, steady

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge", *NO_LINK)])
faults = Faults()
assert faults.start(gauge)
gauge.put("0.jpg", os.urandom(100_000))
faults.fail(FSYNCS, "/data/outbox/", 1)
assert gauge("put", "--name", "1.jpg", "-", data=os.urandom(100_000), ok=False).rc == 1
faults.end()
standing = gauge.alerts()
later = gauge("put", "--name", "later", "-", data=os.urandom(100 if FAULT else 100_000), ok=False)
verdict(later.rc == 0, f"with the alerts {standing}, the next put exits {later.rc}")
