"""`remove --not-stolen` is given for a gateway that has the only copies of saved files.

It must refuse if the gateway has said so: to archives that have restarted since, or in a courier's letter. Of a file
that was saved since its last visit nobody has been told, so the plan must say that it cannot tell.
With --control the gateway has just synced.
"""

# Play: 20 s, race, restart

from _known import *


def retire(mesh, has_told=True):
    FAULT or mesh.gauge.may("sync")
    removal = mesh.ada.may("remove", "gauge", "--not-stolen", "--unclosed", "--yes")
    left = mesh.gauge.count("unreplicated")
    is_wrong = has_told or "cannot tell" not in removal.err
    return removal.rc == 0 and left and is_wrong, f"{left} unsent; remove: {said(removal)}"


def station():
    mesh = Mesh()
    mesh.gauge.configure('hold-back = ["*.mp4"]')
    mesh.gauge("sync")
    return mesh


def restart():
    mesh = station()
    mesh.gauge.put("otter.mp4", b"a video")
    assert mesh.gauge.may("sync").rc == 3
    for archive in mesh.A:
        archive.stop()
    for archive in mesh.A:
        archive.start()
    mesh.settle()
    return retire(mesh)


def running():
    mesh = station()
    mesh.gauge.start()("sync")
    mesh.gauge.put("otter.mp4", b"a video")
    mesh.gauge.put("level.txt", b"1.42")
    until(lambda: mesh.ada.may("get", "gauge/level.txt").rc == 0, "the reading does not arrive")
    return retire(mesh, has_told=False)


def courier():
    mesh = station()
    for n in range(3):
        mesh.gauge.put(f"otter{n}.mp4", os.urandom(1_500_000))
    mesh.gauge("export", "--offline", "--up-to", "1MB", mesh.root / "stick")
    mesh.ada("import", mesh.root / "stick")
    return retire(mesh)


play(restart, running, courier)
