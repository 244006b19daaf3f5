"""Nine healthy archives are at three sites, with `copies 4`. For some stations, all four copies go to two sites, and the third site
gets none. So the first three replicas are not at different sites, though they could be. That breaks Q244.

Right: every station's write is at three sites, as it is with `copies 6` (--control).
"""

# Play: 90 s, race

from testing.fleet.machine import enrol

from ..mesh import Mesh, free_address, held
from ..outcome import FAULT, expect, until, verdict

COPIES = 4 if FAULT else 6

with Mesh() as mesh:
    mesh.archives = [mesh.node(f"archive-{number}") for number in range(9)]
    sites = {archive: ["oslo", "riga", "bern"][number % 3] for number, archive in enumerate(mesh.archives)}
    for archive in mesh.archives:
        archive.address = free_address()
    requests = {it: ["--address", it.address, "--site", sites[it], "--room", "1GB"] for it in mesh.archives}
    enrol(mesh.admin, "archive", requests, mesh.root / "tickets")
    gateways = mesh.enrol("gateway", [f"gauge-{number}" for number in range(24)])
    mesh.admin.call("copies", str(COPIES), "--yes")
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    until(lambda: all(it.status()["holders"]["live"] == 9 for it in mesh.archives), "the archives do not meet")

    for gateway in gateways:
        before = {archive: held(archive) for archive in mesh.archives}

        def holders():
            return [archive for archive in mesh.archives if held(archive) > before[archive]]

        def is_spread():
            shares = [archive.status()["shares"] for archive in mesh.archives]
            return len(holders()) >= COPIES and not any(it["short"] or it["to_fetch"] for it in shares)

        gateway.put("level.txt", b"1.42", "--wait")
        until(is_spread, "the write does not get its copies")
        places = sorted(sites[archive] for archive in holders())
        expect(len(set(places)) == 3, f"the copies of {gateway.name}'s write are at {places}")
    verdict(True, "")
