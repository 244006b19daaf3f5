"""`verify` exits 0 on an archive's folder whose key log is damaged. That breaks P23.

Right: it exits 3 until the damage is mended.
"""

# Play: 5 s, steady, handout

from _known import *


def find(archive, kind):
    return [
        (log, at, length)
        for log in sorted(archive.dir.glob("data/keys/*"))
        for at, it, length in entries(log)
        if it == kind
    ]


def twice(archive, kind):
    until(lambda: find(archive, kind), "there is no such entry")
    archive.stop()
    log, at, length = find(archive, kind)[0]
    FAULT and flip(log, at + 21 + length // 2)
    codes = [archive.may("verify").rc for _ in range(3)]
    return codes != [
        3 * FAULT
    ] * 3, f"with the node stopped, so that nothing is repaired, three runs of verify exit {codes}"


def handout():
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"1", "--wait")
    mesh.enrol("guest", ["gus"], "--stations", "gauge")
    mesh.settle()
    return twice(mesh.A[0], 5)


def rewrapped(*flags):
    mesh = Mesh()
    mesh.analyst("ben")
    mesh.gauge.put("level.txt", b"1", "--wait")
    for archive in mesh.A:
        archive.restart(*flags)
    mesh.ada.start()("remove", "ben", "--yes", "--not-stolen")
    return mesh


def note():
    return twice(rewrapped().A[0], 3)


def erased_place():
    mesh = rewrapped("--retire-after", "1s")
    archive = mesh.A[0]
    until(lambda: find(archive, 4), "nothing is erased")
    mesh.gauge.put("later.txt", b"2", "--wait")
    archive.stop()
    log, at, length = find(archive, 4)[0]
    FAULT and overwrite(log, at, os.urandom(21 + length))
    code = archive.may("verify").rc
    return code != 3 * FAULT, f"verify exits {code}"


def note_after_a_lost_index():
    mesh = rewrapped()
    archive = mesh.A[0]
    until(lambda: find(archive, 3), "nothing is rewrapped")
    mesh.gauge.put("later.txt", b"2", "--wait")
    archive.stop()
    log, at, length = find(archive, 3)[0]
    FAULT and flip(log, at + 21 + length // 2)
    for index in archive.dir.glob("data/index*"):
        index.unlink()
    code = archive.may("verify").rc
    return code != 3 * FAULT, f"verify exits {code}"


play(handout, note, erased_place, note_after_a_lost_index)
