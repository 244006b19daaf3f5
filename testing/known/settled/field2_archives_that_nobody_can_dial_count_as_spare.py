"""Two of three archives have moved, so their addresses in the roster are dead. They still dial the third.

Every archive says that nothing is wrong, and that two more can be spared, though nothing can be read without the third.
Right: all three have an alert, and none can be spared, until the two have their new addresses. With --no-address the two
never had one, which needs no alert. With --control they have not moved.
"""

# Play: 70 s, steady

import sys
import time

from ...fleet.machine import enrol
from ..mesh import Mesh, alerts, free_address
from ..outcome import FAULT, expect, verdict, within

HAS_NONE = FAULT and "--no-address" in sys.argv
HAS_MOVED = FAULT and not HAS_NONE

with Mesh() as mesh:
    (east,) = mesh.enrol("archive", ["east"])
    if HAS_NONE:
        moved = [mesh.node("north"), mesh.node("south")]
        enrol(mesh.admin, "archive", {it: [] for it in moved}, mesh.root / "ticket")
    else:
        moved = mesh.enrol("archive", ["north", "south"])
    for archive in moved if HAS_MOVED else []:
        archive.address = free_address()
    mesh.archives = [east, *moved]
    for archive in mesh.archives:
        archive.start()
    mesh.settle()

    def seen():
        return [(alerts(it), it.status()["reads"]["spare"]) for it in mesh.archives]

    if not HAS_MOVED:
        # Longer than an archive waits for its first caller.
        time.sleep(60)
        verdict(seen() == [([], 0 if HAS_NONE else 2)] * 3, f"their alerts, and those to spare: {seen()}")
    told = [(["archive_not_dialled"], 0)] + [(["not_dialled"], 0)] * 2
    expect(within(150, lambda: seen() == told), f"their alerts, and those to spare: {seen()}")
    for it in moved:
        it.stop()
        request = it.call("request", "--role", "archive", "--name", it.name, "--address", it.address).stdout
        it.start()
        mesh.admin.call("admit", "--role", "archive", "--out", mesh.root / f"{it.name}.ticket", "-", data=request)
    verdict(within(150, lambda: seen() == [([], 2)] * 3), f"with their new addresses: {seen()}")
