"""Damage to a gateway's card once lost objects that `put` had confirmed, if they had waited for less than ten minutes, or if no node ran.
That broke B16.

Right: they arrive all the same, whether no node ran, it was stopped at once, or it lost power after they had waited a little.
"""

# Play: 40 s, steady

from _known import *

mesh = Mesh()
gauge, radio, files = mesh.gauge, Firewall([mesh.gauge], []), {}
gauge.configure('priority-normal = ["*"]')
outbox = gauge.dir / "data/outbox"


def save(when):
    for name, data in {f"{when}.txt": noise(40_000), f"{when}.mp4": os.urandom(1_000_000)}.items():
        gauge.put(name, data)
        files[name] = data


def damage():
    if FAULT:
        rot_unsent(gauge, keeps_parity=True)
        overwrite(max(outbox.glob("large-*")), 500_000, os.urandom(4096), keeps_parity=True)


save("alone")
damage()
gauge.start()
save("stopped")
gauge.stop()
damage()
gauge.start()
# The first of the rounds that come every ten minutes is a minute after a start.
save("killed")
within(45, lambda: (outbox / f"parity-{max(outbox.glob('large-*')).name}").exists())
gauge.stop(signal.SIGKILL)
damage()
radio.allow(mesh.A)
sync = gauge.may("sync")
lost = [name for name, data in files.items() if mesh.ada.may("get", "--stale", f"gauge/{name}").out != data]
verdict(sync.rc or lost, f"sync: {said(sync)}; unreadable: {lost}")
