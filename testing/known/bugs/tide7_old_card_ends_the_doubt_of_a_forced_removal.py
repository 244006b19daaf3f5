"""A forced removal loses a replicated write, and reads pass over that in silence once the gateway's card is changed.

Three of nine archives take a write during an outage of the others, die, and are forced out. Reads rightly warn. Then
the gateway's card is put back from an image, or wiped, and saves some other file. That ends the warning, though this
card never knew of the write. `get` gives the older version with exit 0. That breaks P40 and B16, as K4 did.

The cause: `is_accounted_for` (reader/src/whole/unaccounted.rs) takes any run that begins before the note and ends after
it for the word of the disk that wrote. A restored card goes on with the same run. A card that was wiped just before
the removal has such a run of its own.

Right: the read warns until an admin writes the loss off. With --control the card stays, and the doubt does too.
"""

# Play: 40 s, race, restored

from _known import *


def story(is_wiped):
    mesh = Mesh(9)
    gauge, few, most = mesh.gauge, mesh.A[:3], mesh.A[3:]
    gauge.put("level.txt", b"old", "--wait")
    mesh.spread()
    image = gauge.image()
    gauge.start()("sync")
    time.sleep(2)
    for archive in most:
        archive.stop(9)
    assert gauge.may("put", "--wait", "--name", "level.txt", "-", data=b"new").out, "it is not replicated"
    for node in gauge, *few:
        node.stop()
    for archive in most:
        archive.start()
    if FAULT and is_wiped:
        gauge.wipe()
        gauge("sync")
        gauge.put("battery.txt", b"12.7", "--wait")
    mesh.ada("remove", "a0", "a1", "a2", "--force", "--not-stolen", "--yes")
    mesh.settle()
    assert not is_silent(mesh.ada.may("get", "gauge/level.txt"))
    if FAULT and not is_wiped:
        gauge.restore(image)
    gauge.may("sync", "--timeout", "20s")
    gauge.may("put", "--wait", "--name", "battery.txt", "-", data=b"12.6")
    read = mesh.ada.may("get", "gauge/level.txt")
    return is_silent(read) and read.out != b"new", f"get: {said(read)}"


def restored():
    return story(False)


def wiped():
    return story(True)


play(restored, wiped)
