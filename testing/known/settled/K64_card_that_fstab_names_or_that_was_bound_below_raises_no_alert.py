"""A mount point is left empty, and the gateway raises no alert, although it could know that a card belongs there.

Either `/etc/fstab` names it, and the card has never been seen, or a folder had been bound below the watched one.
That breaks P64 and P98. Right: `watch_gone`, which ends once the card is there.
"""

# Play: 20 s, steady

from _known import *


def mount(*words):
    sp.run(["mount", *words], check=True)
    MOUNTS.append(words[-1])


mesh = Mesh()
card, below = mesh.root / "card", mesh.logger / "camera"
card.mkdir()
(card / "level.csv").write_bytes(rows(1, 10))
below.mkdir()
is_gone = lambda: "watch_gone" in mesh.gauge.alerts()

mount("--bind", card, below)
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle()
sp.run(["umount", "-l", below], check=True)
tells_of_bind = within(20, is_gone)
below.rmdir()
ends = within(20, lambda: not is_gone())

# The script has mounts of its own, so no other program sees this.
(mesh.root / "etc").mkdir()
(mesh.root / "etc/fstab").write_text(f"# a comment\n/dev/sda1 \t{mesh.logger} vfat nofail 0 0\n")
mount("-t", "overlay", "-o", f"lowerdir={mesh.root}/etc:/etc", "overlay", "/etc")
tells_of_fstab = within(20, is_gone)
mount("--bind", card, mesh.logger)
ends &= within(20, lambda: not is_gone())
verdict(
    not (tells_of_bind and tells_of_fstab and ends),
    f"it tells of the bound folder: {tells_of_bind}, and of the card: {tells_of_fstab}; the alerts end: {ends}",
)
