"""Every archive is put back from a backup that lacks a gateway's key, and three store its copies sealed. The admin then finds a newer
backup, which has the key but not these files, and puts that back. The gateway has no link just then, and its card fills. It lets go
of its copies, which were the last, and which would have read again.

Right: the files read again, as when the link is back before the card fills (--control).
"""

# Play: 60 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge("sync")
card = gauge.image()
sp.run(["mount", "-t", "tmpfs", "-o", "size=100m,mode=700", "card", gauge.dir], check=True)
MOUNTS.append(gauge.dir)
shutil.copytree(card, gauge.dir, dirs_exist_ok=True)


def start():
    for archive in mesh.A:
        archive.start()
    mesh.settle()


def back_up():
    backups = [archive.stop().image() for archive in mesh.A]
    start()
    return backups


def put_back(backups):
    gauge.stop()
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup)
    start()


older = back_up()
gauge.start()
gauge.put("first", b"1", "--wait")
mesh.spread()
newer = back_up()
files = {f"old-{number}": os.urandom(5_000_000) for number in range(4)}
for name, data in files.items():
    gauge.put(name, data, "--wait")
put_back(older)
gauge.start()
for _ in range(3):
    assert gauge.may("sync").rc == 3, "the gateway is not told"
put_back(newer)
gauge.start("--proxy", "socks5://127.0.0.1:1")
for number in range(40 if FAULT else 2):
    if gauge.may_put(f"new-{number}", os.urandom(4_000_000)).rc:
        break
gauge.stop()
gauge.flags = []
gauge.start()
reads = lambda: [ada.may("get", f"gauge/{name}").out == data for name, data in files.items()]
is_back = within(25, lambda: gauge.may("sync") and all(reads()), pause=3)
verdict(not is_back, f"the files read: {reads()}. sync: {said(gauge.may('sync'))}")
