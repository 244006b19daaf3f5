"""A courier brings a gateway's files home, and the archives are then put back from backups. The gateway, which has no link,
still has the files. The laptop knows that the archives have lost them: its own `get` exits with 3 and says so. Yet its next
`export` carries the old receipts. So the gateway lets the last copies go, and `watch-delete` deletes the logger's original.
Every command of the trip exits with 0. Afterwards no archive or gateway has an alert, and other laptops read the older version in silence.

`Export::write_proofs` (node/src/courier/export.rs) wrote each kept proof whose signers are members. It did not ask whether
they still claim the batch. Nor does `import` compare where the gateway's log ends with what the archives have.
A gateway with a link sends such files again.

That broke B16, P40 and P63, and the changelog's "Reads exit with 3 if every archive has lost a write". Right: the laptop leaves
out the receipts of what it knows to be lost, so that the files come again. With --control the archives keep their disks.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
ada, gauge, outward, inward = mesh.ada, mesh.gauge, mesh.root / "outward", mesh.root / "inward"
ben = mesh.analyst("ben")


def trip():
    """As docs/OPERATIONS.md has it."""
    ada("sync"), ada("export", outward)
    gauge("import", outward), time.sleep(2), gauge("export", inward, "--offline")
    ada("import", inward)


gauge.configure('proxy = "socks5://127.0.0.1:1"', "watch-delete = true", 'watch-finished-after = "500ms"')
gauge.watch(mesh.logger)
gauge.put("level.txt", b"old")
trip()
mesh.spread()
backups = []
for archive in mesh.A:
    archive.stop(), backups.append(archive.image()), archive.start()
gauge.put("level.txt", b"new")
(mesh.logger / "flood.jpg").write_bytes(os.urandom(5000))
trip()
if FAULT:
    for archive in mesh.A:
        archive.stop()
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup), archive.start()
    print("On the laptop:", said(ada.may("get", "gauge/level.txt")))
assert (mesh.logger / "flood.jpg").exists() and gauge.count("unreplicated") == 2
trip(), trip()
level, flood = ben.may("get", "gauge/level.txt"), ben.may("get", "gauge/flood.jpg")
verdict(
    level.out != b"new" or flood.rc != 0,
    f"level.txt: {said(level)}; flood.jpg: {said(flood) if flood.rc else 'reads'}; the logger has {os.listdir(mesh.logger)}; "
    f"alerts {[node.alerts() for node in (gauge, *mesh.A)]}",
)
