"""With shares and archives that only dial, `remove` of a dead archive is refused while gateways write, and advises `--force`.

It says that objects would be left with under three copies. But each write has three live archives' receipts within a moment.
The laptop hears the lists of archives that only dial every 8 s, and gives its count 5 s to come right.
Right: once repair has ended, the first try removes the dead archive (P76, P15, and the handbook's "A vanished archive").
With --control every archive has an address.
"""
# Play: 90 s, race
import os
import threading
import time

from testing.fleet.machine import enrol

from ..mesh import Mesh, free_address
from ..outcome import FAULT, race, until, verdict

with Mesh() as mesh:
    admin, mesh.archives = mesh.admin, [mesh.node(f"archive-{number}") for number in range(9)]
    for archive in mesh.archives[3 * FAULT:]:
        archive.address = free_address()
    enrol(admin, "archive", {it: ["--room", "1TB"] + ["--address", it.address, "--fast"] * bool(it.address) for it in mesh.archives}, mesh.root / "ticket", "--sync-timeout", "0s")
    admin.call("copies", 4, "--yes", "--sync-timeout", "0s")
    gauges = mesh.enrol("gateway", [f"gauge-{number}" for number in range(32)], "--sync-timeout", "0s")
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    for node in [admin, *gauges]:
        node.start()
    for gauge in gauges:
        gauge.put("first.txt", b"first", "--wait")
    dead = mesh.archives.pop()
    dead.stop()
    is_mended = lambda status: status["holders"]["live"] == 8 and not status["objects"]["below_three"]
    until(lambda: all(is_mended(it.status()) for it in [admin, *mesh.archives]), "repair does not end")
    for gauge in gauges:
        gauge.call("sync")

    is_over, waits = threading.Event(), []

    def write(gauge):
        while not is_over.wait(0.5):
            began = time.monotonic()
            gauge.put("level.txt", os.urandom(20))
            until(lambda: not gauge.status()["objects"]["unreplicated"], "a write is not replicated")
            waits.append(time.monotonic() - began)
    writers = [threading.Thread(target=write, args=[gauge], daemon=True) for gauge in gauges]
    [writer.start() for writer in writers]
    until(lambda: len(waits) > 200, "the gateways do not write")
    refusals = []
    while len(refusals) < 6 and (run := admin.call("remove", dead.name, "--not-stolen", "--yes", check=False)).returncode:
        refusals.append(run.stderr.decode().split("error: ")[-1][:62])
    is_over.set()
    [writer.join() for writer in writers]
    print(len(refusals), "refusals; the longest of", len(waits), f"writes was replicated in {max(waits):.1f} s")
    race(max(waits) < 4, "a write was really slow")
    verdict(not refusals, f"{len(refusals)} tries were refused: {refusals}")
