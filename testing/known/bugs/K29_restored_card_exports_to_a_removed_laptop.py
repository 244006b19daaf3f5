"""A gateway has seen a laptop's removal, which is announced. Its card is put back from an image. `export --offline`
asks no archive, and the removed laptop opens its file, with an archive that has not heard. That breaks B7, B15, P25 and
P65.

Right: the file does not open. But the card looks just like one that never saw the removal.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh(5)
gauge, ben, late, stick = mesh.gauge, mesh.analyst("ben", "--admin"), mesh.A[2:], mesh.root / "stick"
gauge.put("before.txt", b"1", "--wait")
ben("get", "gauge/before.txt")
mesh.spread()
card, backups = gauge.image(), []
for archive in late:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
assert mesh.ada.j("remove", "ben", "--yes", "--not-stolen")[0]["announced"]
until(lambda: gauge("sync") and "ben" in gauge.removed(), "the gateway does not hear")
FAULT and gauge.restore(card)
secret = gauge.put("after.txt", b"secret")
export = gauge.may("export", "--offline", stick)
for archive in mesh.A:
    archive.stop()
if export.rc:
    verdict(False, f"export refuses: {said(export)}")
# Only to have the stock program open the file: archives as they were before the removal. They hold no key.
for archive, backup in zip(late, backups):
    archive.restore(backup)
    archive.start()
ben.may("import", stick)
opens = within(15, lambda: ben.may("get", "--stale", secret).out == b"secret")
verdict(
    opens,
    f"export exits {export.rc}, stderr {export.err[:100]!r}; the removed laptop: {said(ben.may('get', '--stale', secret))}",
)
