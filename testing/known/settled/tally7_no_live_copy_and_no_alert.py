"""With shares and a third of the archives dark, confirmed writes have no live copy, and no machine counts them or raises `below_three`.

The gateway's card had once been put back, so its new writes lie at positions that the earlier card had used too. They are
made while the station's three keepers are off. The three that stood in then go off, and the keepers come back.
Right: within a minute an archive or the running laptop raises `below_three`, as all do with no fork (B12, P18).
With --control the card is not put back.
"""
# Play: 90 s, race
import time

from testing.fleet.machine import enrol

from ..mesh import Mesh, alerts, free_address, held, image, restore
from ..outcome import FAULT, said, setup, until, verdict, within

with Mesh() as mesh:
    admin, mesh.archives = mesh.admin, [mesh.node(f"archive-{number}") for number in range(9)]
    for archive in mesh.archives:
        archive.address = free_address()
    enrol(admin, "archive", {it: ["--address", it.address, "--room", "1TB", "--fast"] for it in mesh.archives}, mesh.root / "ticket", "--sync-timeout", "0s")
    admin.call("copies", 3, "--yes", "--sync-timeout", "0s")
    [gauge] = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s")
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    admin.start()
    gauge.put("first.txt", b"first", "--wait")
    card = image(gauge)
    for number in range(6):
        gauge.put("level.txt", b"old %d" % number, "--wait")
    if FAULT:
        restore(gauge, card)
    gauge.call("sync")
    until(lambda: sum(held(it) == 7 for it in mesh.archives) >= 3, "the data does not spread")

    keepers = [it for it in mesh.archives if held(it)]
    [it.stop() for it in keepers]
    gauge.put("level.txt", b"new", "--wait")
    gauge.put("rain.txt", b"rain", "--wait")
    time.sleep(12)  # Every machine has had a heartbeat, with the lists of those that stand in.
    stand_ins = [it for it in mesh.archives if it.process and held(it)]
    setup(len(keepers) == len(stand_ins) == 3, "other archives have copies too")
    [it.stop() for it in stand_ins]
    [it.start() for it in keepers]

    running = [it for it in [admin, *mesh.archives] if it.process]
    is_told = within(60, lambda: any("below_three" in code for it in running for code in alerts(it)))
    get = admin.call("get", "gauge/rain.txt", check=False)
    counts = [it.status()["objects"]["below_three"] for it in running]
    verdict(is_told or get.stdout == b"rain", f"`below_three` is {counts}, the laptop's alerts are {alerts(admin)}, and get gives {said(get)}")
