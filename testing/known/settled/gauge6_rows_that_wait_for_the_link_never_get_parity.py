"""A logger's rows that wait for the link get no parity however long they wait, so one flipped bit loses them.

README.md says that K3 lasts ten minutes, and CHANGELOG.md that data which has waited so long outlasts a bad sector. But while
the link is down, watched rows are held for gathering, and `View::waiting` (store/outbox/view.rs) leaves a held log out of
every round of parity. That is the usual state of a gateway that is offline for days. If the logger has meanwhile begun its
file again, the outbox had the only copy.

That breaks B16. It would be right to give a held log parity too, and to drop that when the log is replaced. In the control
a `put` has made the gateway let the rows go before the round, and they are mended.
"""

# Play: 80 s, steady

from _known import *

mesh = Mesh()
gauge, radio, log, first = mesh.gauge, Firewall([mesh.gauge], []), mesh.logger / "level.csv", rows(1, 300)
# This picture's parity shows when a round has been made.
gauge.put("weir.jpg", os.urandom(200_000))
gauge.start("--watch", mesh.logger, "--watch-interval", "200ms", "--watch-logs", "*.csv")
append(log, first)
until(lambda: gauge.count("unreplicated") == 2, "the rows are not saved")
FAULT or gauge.put("note.txt", b"1")
until(lambda: list(gauge.dir.glob("data/outbox/parity-02*")), "no parity is written", 200)
time.sleep(2)
log.write_bytes(rows(301, 302))
time.sleep(2)
gauge.stop()
saved = min(gauge.dir.glob("data/outbox/00*-*"))
at, _, length = next(entry for entry in entries(saved) if entry[1] == 2)
flip(saved, at + 21 + length * 3 // 4, keeps_parity=True)
radio.allow(mesh.A)
gauge.start("--watch", mesh.logger, "--watch-interval", "200ms", "--watch-logs", "*.csv")
sync = gauge.may("sync", "--timeout", "30s")
mesh.ada.may("get", "-r", "gauge/", "--stale", "-o", mesh.root / "copy")
is_there = any(first in path.read_bytes() for path in (mesh.root / "copy").rglob("*.csv"))
verdict(not is_there, f"the first 300 rows {'arrive' if is_there else 'are lost'}; sync: {said(sync)}")
