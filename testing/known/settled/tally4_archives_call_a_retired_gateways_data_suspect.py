"""With shares, archives count trusted objects as suspect for good, each a different number, once a gateway has been closed and retired.

Its card was once put back, so its log has a fork, and an archive that stood in for a stopped one has a piece of that log.
That archive is off during the removal, or only dials.
Right: after `close` and `remove --not-stolen`, `objects.suspect` is 0 everywhere, as no listing has a suspect object (P82, Q73).
With --control the card is not put back.
"""
# Play: 40 s, steady
from testing.fleet.machine import enrol

from ..mesh import Mesh, free_address, held, image, restore
from ..outcome import FAULT, setup, verdict, within

with Mesh() as mesh:
    admin, mesh.archives = mesh.admin, [mesh.node(f"archive-{number}") for number in range(7)]
    for archive in mesh.archives:
        archive.address = free_address()
    enrol(admin, "archive", {it: ["--address", it.address, "--room", "1TB", "--fast"] for it in mesh.archives}, mesh.root / "ticket", "--sync-timeout", "0s")
    admin.call("copies", 3, "--yes", "--sync-timeout", "0s")
    [gauge] = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s")
    for archive in mesh.archives:
        archive.start()
    mesh.settle()

    def save(side, count):
        for number in range(count):
            gauge.put(f"{side}{number}.txt", side.encode())
        gauge.call("sync")
    save("first", 1)
    backup = image(gauge)
    save("a", 20)
    if FAULT:
        restore(gauge, backup)
    keeper = max(mesh.archives, key=held)
    save("b", 5)
    keeper.stop()
    save("c", 5)
    keeper.start()
    mesh.settle()
    save("d", 20)
    gauge.call("close")
    stand_ins = [it for it in mesh.archives if 0 < held(it) < 30]
    setup(stand_ins, "no archive has stood in")
    [it.stop() for it in stand_ins]
    admin.call("remove", "gauge", "--not-stolen", "--yes")
    [it.start() for it in stand_ins]
    mesh.settle()
    listed = admin.lines("ls", "--objects", "gauge/")
    setup(len(listed) == 51 and not any(it["suspect"] for it in listed), "the listing is not whole")
    counts = lambda: [it.status()["objects"]["suspect"] for it in mesh.archives]
    is_right = within(30, lambda: not any(counts()))
    print("held:", [held(it) for it in mesh.archives])
    verdict(is_right, f"none of the 51 objects is suspect, and the archives count {counts()}")
