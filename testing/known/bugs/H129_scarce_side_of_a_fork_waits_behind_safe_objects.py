"""One archive has the only copy of one side of a restored gateway's fork. The only archive that can reach it is on a
slow line, and also lacks some of that gateway's photographs, which have three copies. It fetches those first.

Right: what has the fewest copies goes first, as it does when there is no fork (--control).
"""

import os

from ..links import Firewall, Link
from ..mesh import Mesh, held, image, restore, tar
from ..outcome import FAULT, race, verdict, within

READINGS, PHOTOGRAPHS = 100, 40


def save(folder, count, size):
    gauge.call("put", "--tar", "-", data=tar({f"{folder}/{number}": os.urandom(size) for number in range(count)}))


def export_readings():
    save("scarce", READINGS, 10)
    gauge.call("export", stick)


def have(archives, count):
    race(within(120, lambda: all(held(it) == count for it in archives)), f"the archives do not hold {count} objects")


with Mesh() as mesh:
    mesh.archives = lone, *others, slow = mesh.enrol("archive", [f"archive-{number}" for number in range(4)])
    (gauge,), stick = mesh.enrol("gateway", ["gauge"]), mesh.root / "stick"
    from_lone, from_others = Firewall(others).guard(lone), Firewall([lone, *others]).guard(*others, gauge)
    line = Link().guard(slow)
    for archive in mesh.archives:
        archive.start()
    mesh.settle()

    gauge.put("first", b"1.21", "--wait")
    if FAULT:
        copy = image(gauge)
        export_readings()
        restore(gauge, copy)
    save("usual", READINGS, 10)
    gauge.call("sync")
    have(mesh.archives, before := 1 + READINGS)

    line.cut()
    save("photographs", PHOTOGRAPHS, 70_000)
    gauge.call("sync")
    have([lone, *others], before + PHOTOGRAPHS)
    if not FAULT:
        export_readings()
    from_lone.allow([])
    from_others.allow(others)
    lone.call("import", stick, check=False)
    have([lone], before + PHOTOGRAPHS + READINGS)

    line.down, line.up = 200_000, True
    race(within(120, lambda: held(slow) >= before + PHOTOGRAPHS * 3 // 4), "the slow archive fetches too little")
    fetched = held(slow) - before
    verdict(fetched >= READINGS, f"it has fetched {fetched} safe objects, and none of the scarce ones", is_race=True)
