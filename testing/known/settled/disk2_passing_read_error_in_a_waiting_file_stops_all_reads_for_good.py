"""One failed read of a file that may not use the link stops all reads of its station, though the card is well again.

The file is held back or, with --budget, is a picture that waits for the monthly budget. `verify` meets one read error
in it. The gateway signs an account that it cannot read the object, and then never tries again, since only the sending
of a log reads it. `sync` fails and tells the operator to write the object off, and `get` exits 3 for each older file of
the station, until a courier comes, the budget allows, or the gateway restarts.

That breaks "data that merely cannot be read is kept and tried again" and P20 (an alert ends when its cause does). It
would be right to read it again, as the control's gateway does, whose file only waits for its link to return.
"""

# Play: 70 s, race

from _disk import *

lap, archives = mesh(3)
waits = ["--monthly-budget", "1MB"] if "--budget" in sys.argv else ["--hold-back", "*.jpg"]
(gauge,) = enrol(lap, "gateway", [Node("gauge", "--sync-interval", "5s", *(waits if FAULT else []))])
faults = Faults()
assert faults.start(gauge)
gauge.put("level.csv", b"1,2\n", "--wait")
for archive in archives * (not FAULT):
    archive.stop()
for number in range(8):
    gauge.put(f"{number}.jpg", os.urandom(200_000))
gauge("sync", "--timeout", "3s", ok=False)

faults.fail(READS, "/data/outbox/")
assert gauge("verify", ok=False).rc == 3
faults.end()
for archive in archives * (not FAULT):
    archive.start()


def is_well():
    global synced, read
    synced, read = gauge("sync", "--timeout", "10s", ok=False), lap("get", "gauge/level.csv", ok=False)
    return read.out == b"1,2\n" and "saved_lost" not in gauge.alerts() or time.sleep(5)


is_stuck = not within(60, is_well)
verdict(
    is_stuck,
    f"after the errors ended, the alerts are {gauge.alerts()}, sync exits {synced.rc} and get {read.rc}; verify finds {gauge.j('verify', ok=False)[-1]['damaged']} damaged",
)
