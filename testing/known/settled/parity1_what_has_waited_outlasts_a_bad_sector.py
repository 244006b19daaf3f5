"""Files that have waited on a card for a minute outlast a flipped bit and a sector of noise."""

# Play: 75 s, steady

from _known import *

mesh = Mesh()
gauge, radio = mesh.gauge, Firewall([mesh.gauge], [])
files = {"level.txt": noise(9000), "camera.mp4": os.urandom(3_000_000)}
gauge.configure('priority-normal = ["*"]')
for name, data in files.items():
    gauge.put(name, data)
parity = lambda: list(gauge.dir.glob("data/outbox/parity-*"))
within(120, lambda: gauge.may("sync", "--timeout", "5s") and len(parity()) == 2)
rot_unsent(gauge, keeps_parity=True)
overwrite(next(gauge.dir.glob("data/outbox/large-*")), 1_000_000, os.urandom(4096), keeps_parity=True)
radio.allow(mesh.A)
sync = gauge.may("sync")
lost = [name for name, data in files.items() if mesh.ada.may("get", f"gauge/{name}").out != data]
verdict(sync.rc or lost or parity(), f"sync: {said(sync)}; unreadable: {lost}; parity that is left: {parity()}")
