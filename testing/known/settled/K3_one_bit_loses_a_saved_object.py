"""One flipped bit on the gateway's card once lost an object that `put` had just confirmed as saved. That broke B16.

Right: a small object and a large one arrive all the same.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.configure('priority-normal = ["*"]')
files = {"level.txt": noise(9000), "camera.mp4": os.urandom(3_000_000)}
for name, data in files.items():
    mesh.gauge.put(name, data)
    if FAULT and name == "level.txt":
        rot_unsent(mesh.gauge, bits=4)
FAULT and flip(next(mesh.gauge.dir.glob("data/outbox/large-*")), bits=4)
sync = mesh.gauge.may("sync")
lost = [name for name, data in files.items() if mesh.ada.may("get", f"gauge/{name}").out != data]
verdict(sync.rc or lost, f"sync: {said(sync)}; unreadable: {lost}")
