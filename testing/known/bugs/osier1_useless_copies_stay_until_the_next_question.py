"""Every archive is put back from a backup that lacks a gateway's key. The gateway sends over 64 MiB of copies of `put` files again, but
they stay sealed. Its link fails before it asks a second time, so only one archive has them all. A card that has nothing unsent on it
then refuses new readings at under half of what it took before. That breaks P2 and P64.

Right: the readings are saved, as when the archives keep their disks (--control).
"""

# Play: 120 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge("sync")
card = gauge.image()
sp.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "card", gauge.dir], check=True)
MOUNTS.append(gauge.dir)
shutil.copytree(card, gauge.dir, dirs_exist_ok=True)
backups = [archive.stop().image() for archive in mesh.A]
for archive in mesh.A:
    archive.start()
mesh.settle()


def lose_all():
    gauge.stop()
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup) if FAULT else archive.stop()
    for archive in mesh.A:
        archive.start()
    mesh.settle()
    gauge.start()
    until(lambda: gauge.may("sync").rc == (3 if FAULT else 0), "the gateway is not told", 120)


gauge.start()
for number in range(14):
    gauge.put(f"old-{number}", os.urandom(8_000_000), "--wait")
lose_all()
gauge.restart("--proxy", "socks5://127.0.0.1:1")
for number in range(40):
    put = gauge.may_put(f"new-{number}", os.urandom(4_000_000))
    if put.rc:
        break
verdict(put.rc != 0, f"the last of {number + 1} readings of 4 MB on a card of 200 MiB: {said(put)}")
