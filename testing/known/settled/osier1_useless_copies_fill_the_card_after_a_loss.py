"""Every archive is put back from a backup that lacks a gateway's key. The gateway sends its copies again, but they stay sealed, so the
writes are still lost. It now keeps those copies whatever else needs the room. So a watched file that takes over half of the card is
never saved again, though `sync` says that it goes again by itself. That breaks P2 and P64.

Right: the file reads again, as when the archives keep their disks (--control).
"""

# Play: 120 s, steady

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


video = os.urandom(110_000_000)
gauge.flags = ["--watch", mesh.logger, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
gauge.start()
gauge.deliver(mesh.logger / "video.bin", video)
gauge.settle(seconds=240)
lose_all()
reads = lambda: ada.may("get", "gauge/video.bin").out == video
is_back = within(90, lambda: gauge.may("sync") and reads(), pause=3)
verdict(not is_back, f"the video reads: {is_back}. sync: {said(gauge.may('sync'))}")
