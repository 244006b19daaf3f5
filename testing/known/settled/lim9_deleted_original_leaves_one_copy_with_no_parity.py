"""With `--watch-delete-unsent`, a picture was once deleted while the card had the only copy, with no parity. One bad sector then lost it.

Right: it arrives all the same, even if the power goes as soon as the original has.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
gauge, radio, picture = mesh.gauge, Firewall([mesh.gauge], []), os.urandom(1_000_000)
gauge.watch(mesh.logger, "--watch-delete", "--watch-delete-unsent", "--watch-finished-after", "1s")
assert gauge.deliver(mesh.logger / "river.raw", picture)
assert within(60, lambda: not (mesh.logger / "river.raw").exists())
gauge.stop(signal.SIGKILL)
FAULT and overwrite(next(gauge.dir.glob("data/outbox/large-*")), 500_000, os.urandom(4096), keeps_parity=True)
radio.allow(mesh.A)
sync, read = gauge.may("sync"), mesh.ada.may("get", "--stale", "gauge/river.raw")
verdict(read.out != picture, f"sync: {said(sync)}; get exits {read.rc}")
