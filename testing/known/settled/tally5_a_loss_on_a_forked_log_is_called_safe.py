"""The archives lose two confirmed writes. `sync` says that they are safe, and `get` gives an older version or "not found", in silence.

The gateway's card had once been put back from an image, so the writes lie at positions that the earlier card had used too.
All three archives are then put back from backups. With --shares the three holders among seven are, and `sync` exits 0 with no alert.
With --watch the writes are a watched log's rows. They are never saved afresh, so the log has a gap for good (Q120).
Right, as with no fork: `sync` exits 3 and tells of the loss, and reads exit 3, unless the writes read again (Q122, Q123, P40, P98).
With --control the card is not put back.
"""
# Play: 70 s, steady
import sys

from testing.fleet.machine import enrol

from ..mesh import Mesh, alerts, free_address, held, image, restore
from ..outcome import FAULT, said, until, verdict, within

HAS_SHARES, IS_WATCHED = "--shares" in sys.argv, "--watch" in sys.argv
with Mesh() as mesh:
    admin, mesh.archives = mesh.admin, [mesh.node(f"archive-{number}") for number in range(7 if HAS_SHARES else 3)]
    for archive in mesh.archives:
        archive.address = free_address()
    offers = {it: ["--address", it.address] + ["--room", "1TB", "--fast"] * HAS_SHARES for it in mesh.archives}
    enrol(admin, "archive", offers, mesh.root / "ticket", "--sync-timeout", "0s")
    HAS_SHARES and admin.call("copies", 3, "--yes", "--sync-timeout", "0s")
    [gauge] = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s")
    for archive in mesh.archives:
        archive.start()
    mesh.settle()

    gauge.put("first.txt", b"first", "--wait")
    card = image(gauge)
    for number in range(6):
        gauge.put("level.txt", b"old %d" % number, "--wait")
    if FAULT:
        restore(gauge, card)
    gauge.call("sync")
    until(lambda: sum(held(it) == 7 for it in mesh.archives) >= 3, "the data does not spread")
    holders = [it for it in mesh.archives if held(it)]
    [it.stop() for it in holders]
    backups = [image(it) for it in holders]
    [it.start() for it in holders]
    mesh.settle()

    files = {"level.txt": b"new", "rain.txt": b"rain"}
    log = mesh.folder() / "flow.csv"
    if IS_WATCHED:
        log.write_text("2027-01-01 00:00,1.5\n")
        gauge.start("--watch", log.parent)
        gauge.call("sync")
        gauge.stop()
    for name, data in files.items():
        gauge.put(name, data, "--wait")
    [it.stop() for it in holders]
    for archive, backup in zip(holders, backups):
        restore(archive, backup)
        archive.start()
    mesh.settle()

    if IS_WATCHED:
        gauge.start("--watch", log.parent)
        with open(log, "a") as file:
            file.write("2027-01-01 00:10,1.6\n")
        get = lambda: admin.call("get", "--stale", "gauge/flow.csv", check=False)
        is_whole = within(80, lambda: gauge.call("sync", "--timeout", "10s", check=False) and get().stdout == log.read_bytes())
        verdict(is_whole, f"the log is not saved afresh, and the gateway's alerts are {alerts(gauge)}: {said(get())}")
    sync = gauge.call("sync", "--timeout", "90s", check=False)
    gets = {name: admin.call("get", f"gauge/{name}", check=False) for name in files}
    print("sync:", said(sync), *(f"\nget {name}: {said(get)}" for name, get in gets.items()), "\nalerts:", [alerts(it) for it in [gauge, *mesh.archives]])
    is_back = all(gets[name].stdout == data for name, data in files.items())
    wrongs = [f"get {name} exits {get.returncode} with {get.stdout}" for name, get in gets.items() if get.returncode != 3 and get.stdout != files[name]]
    if not is_back and (sync.returncode == 0 or b"the data is safe" in sync.stderr):
        wrongs.append("sync exits 0" if sync.returncode == 0 else "sync says that the data is safe")
    verdict(not wrongs, ", and ".join(wrongs))
