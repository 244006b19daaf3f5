"""With shares, three stand-ins sign for a station's first picture while its keepers are dark. The keepers come back, and fetch it.
Later each stand-in gets a new disk, one at a time, and rightly does not fetch it again. So it always has three copies. Then the
keepers, a third of the archives, are dark again, and the others restart. Three of those now sign that the picture is lost. `sync`
says that "every archive has lost some data", and the archives raise `keys_lost`. That breaks Q123 and Q129.

Right: darkness proves no loss, as when the stand-ins keep their disks (--control). `sync` may exit 3 because it cannot tell.
"""

# Play: 70 s, steady

import os

from testing.fleet.machine import enrol

from ..mesh import Mesh, alerts, free_address, held, wipe
from ..outcome import FAULT, setup, until, verdict, within

with Mesh() as mesh:
    archives = mesh.archives = [mesh.node(f"archive-{number}") for number in range(9)]
    for archive in archives:
        archive.address = free_address()
    requests = {archive: ["--address", archive.address, "--room", "1GB"] for archive in archives}
    enrol(mesh.admin, "archive", requests, mesh.root / "tickets")
    gateways = mesh.enrol("gateway", [f"gauge-{number}" for number in range(12)])
    mesh.admin.call("copies", "3", "--yes")
    for archive in archives:
        archive.start()
    mesh.settle()

    def counts():
        return {archive: held(archive) for archive in archives if archive.process}

    def gainers(before):
        return [archive for archive, count in counts().items() if count > before[archive]]

    # A write that stays on just three archives shows which are its station's keepers.
    for gauge in gateways:
        before = counts()
        gauge.put("level.txt", b"1.42", "--wait")
        if not within(6, lambda: len(gainers(before)) > 3):
            break
    keepers, before = gainers(before), counts()
    setup(len(keepers) == 3, "no station's keepers are found")
    others = [archive for archive in archives if archive not in keepers]

    for archive in keepers:
        archive.stop()
    gauge.put("picture.jpg", os.urandom(200_000), "--wait")
    stand_ins = gainers(before)
    for archive in keepers:
        archive.start()
    until(lambda: set(keepers) <= set(gainers(before)), "the keepers do not fetch the picture")
    for archive in stand_ins if FAULT else []:
        archive.stop()
        wipe(archive)
        archive.start()
        mesh.settle()
    until(lambda: not any(alerts(archive) for archive in archives), "the mesh does not become healthy")

    for archive in keepers:
        archive.stop()
    for archive in others:
        archive.restart()
    until(lambda: all("holders_dark" in alerts(archive) for archive in others), "nobody misses the keepers")

    sync = gauge.call("sync", "--timeout", "60s", check=False)
    raised = sorted({code for archive in others for code in alerts(archive) if "keys_lost" in code})
    setup(all(held(archive) > before[archive] for archive in keepers), "the dark archives do not have the picture")
    verdict(
        b"every archive has lost" not in sync.stderr and not raised,
        f"sync: exit {sync.returncode}, {sync.stderr.decode()!r}; the archives raise {raised}",
    )
