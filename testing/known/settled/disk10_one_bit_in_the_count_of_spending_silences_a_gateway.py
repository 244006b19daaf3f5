"""One flipped bit in `data/spending.json` stops a gateway from sending for the rest of the month. `verify` exits 0.

That file has no checksum. The bit turns the first digit of what was spent from 1 to 9, so the budget counts as spent.

That breaks P6 (all that is saved is sent once there is a link), P22 and P23 (`verify` checks every byte). It would be
right to notice the damage, and to go on from a second copy, or else from nothing. The control flips no bit.
"""

# Play: 20 s, race

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge", "--monthly-budget", "8MB")])
gauge.start()
gauge.put("picture", os.urandom(1_200_000), "--wait")
gauge.stop()
path = Path(gauge.dir, "data/spending.json")
at = path.read_bytes().index(b'"spent":1') + len(b'"spent":')
if FAULT:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"9", at)
gauge.start()
verified = gauge("verify", ok=False)
gauge.put("level.csv", b"1,2\n")
synced = gauge("sync", "--timeout", "15s", ok=False)
verdict(
    synced.rc,
    f"with 1.2 MB of 8 spent, verify exits {verified.rc}, sync {synced.rc}, and the alerts are {alerts(gauge)}",
)
