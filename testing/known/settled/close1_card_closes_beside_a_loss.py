"""`close` signed that a card had nothing left, though the archives had lost its write.

Right: it exits with 3 and stays open, with `--offline` too. A card that is closed takes its word back at a later loss.
"""

# Play: 40 s, race

from _known import *


def lose_a_write(before_the_loss):
    mesh = Mesh()
    gauge, backups = mesh.gauge, []
    for archive in mesh.A:
        archive.stop()
        backups.append(archive.image())
        archive.start()
    mesh.settle()
    gauge.start("--disk-budget", "1kB").put("level.bin", os.urandom(3_000_000), "--wait")
    gauge.restart("--disk-budget", "1kB")
    until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
    before_the_loss(gauge)
    for archive in mesh.A:
        archive.stop()
    for archive, backup in zip(mesh.A, backups):
        archive.restore(backup)
        archive.start()
    mesh.settle()
    until(lambda: "write-off" in gauge.may("sync").err, "the loss is not found")
    return gauge


def lost():
    gauge = lose_a_write(lambda gauge: None)
    tries = [gauge.may("close"), gauge.may("close", "--offline")]
    is_open = gauge.may("put", "--name", "later.txt", "-", data=b"1").rc == 0
    gauge("write-off"), gauge("close")
    return not is_open or any(it.rc != 3 for it in tries), f"{[said(it) for it in tries]}; open: {is_open}"


def lost_later():
    gauge = lose_a_write(lambda gauge: gauge("close"))
    return "closed" in gauge.alerts(), f"its alerts are {gauge.alerts()}"


play(lost, lost_later)
