"""One sector of noise loses a large unsent file that has parity, if it is the sector in which the body ends.

That sector also has the first hashes of the outboard, which the read of the body's first piece needs. `mend_body`
(store/outbox/mending.rs) then asks to mend that piece and the outboard. `Parity::mend` remakes the sector, sees that it
would change bytes outside those stretches (the end of the body), and does not write it. The object is counted as lost for
good, though its parity is intact.

That breaks B16, and "unsent data that has waited for ten minutes outlasts a bad sector" (CHANGELOG.md). It would be right
to mend it, as the control's sector in the middle of the body is.
"""

# Play: 75 s, steady

from _known import *

mesh = Mesh()
gauge, radio, data = mesh.gauge, Firewall([mesh.gauge], []), os.urandom(3_000_000)
gauge.put("camera.mp4", data)
gauge.start()
until(lambda: list(gauge.dir.glob("data/outbox/parity-large-*")), "no parity is written", 200)
gauge.stop()
sector = (len(data) if FAULT else len(data) // 2) // 4096
overwrite(next(gauge.dir.glob("data/outbox/large-*")), sector * 4096, os.urandom(4096), keeps_parity=True)
radio.allow(mesh.A)
sync, read = gauge.may("sync"), mesh.ada.may("get", "gauge/camera.mp4")
verdict(read.out != data, f"sync: {said(sync)}; get: {said(read)}")
