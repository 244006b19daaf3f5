"""`remove --not-stolen` retires a gateway that has just reported an unsent file, if its card was put back from a backup.
The card has the only copy, nothing takes it from then on, and no read tells of it.

The restored card saves at positions that the lost card had used. `Reports::unsent` (sync/src/reports/mod.rs) takes from
the reported backlog every position of any listed run, though that run is the other side of the fork. Since the fix of
fresh9, announced runs mask it too (--dark). It is not left14: this gateway has visited, and has told of the file.

That breaks P6, and `--not-stolen` in docs/INTERFACE.md. Right: the removal is refused, as it is with --control, where the lost
card had saved nothing since the backup.
"""

# Play: 20 s, race

from _known import *

IS_DARK = "--dark" in sys.argv
mesh = Mesh(7 if IS_DARK else 3)
gauge, holders, others = mesh.gauge, mesh.A[:3], mesh.A[3:]
gauge.configure('priority-normal = ["*"]')
gauge.put("level.txt", b"1.42", "--wait")
mesh.spread()
card = gauge.image()
gauge.start()("sync")
for archive in others:
    archive.stop()
    archive.configure('rate-limit = "50kB"')
if FAULT and IS_DARK:
    gauge.put("lost-card.jpg", os.urandom(8 << 20))
    until(lambda: gauge.count("unreplicated") == 0, "three receipts")
elif FAULT:
    gauge.put("flow.txt", b"7.5", "--wait")
for archive in others:
    archive.start()
until(lambda: gauge.may("sync").rc == 0, "the announcement")
for archive in holders if IS_DARK else []:
    archive.stop(9)
gauge.restore(card)
gauge.configure('rate-limit = "50kB"')
gauge.put("flood.jpg", os.urandom(4 << 20))
gauge.start()
time.sleep(15 if IS_DARK else 8)
assert gauge.count("unreplicated") == 1
gauge.stop()
removal = mesh.ada.may("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
verdict("unsent objects" not in removal.err, f"beside a reported file, remove exits {removal.rc}: {removal.err[-200:]}")
