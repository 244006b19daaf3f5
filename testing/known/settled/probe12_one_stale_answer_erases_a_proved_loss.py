"""Three archives have proved to a gateway that a write is lost. One archive that has not heard then erases that, for good.

Three archives sign for a write during a split. A fourth, on a slow line, learns that they have it, and is cut off. The three lose
their disks, the others sign that they lack it, and `sync` rightly exits 3. Then the three are off for a while, and the gateway happens to ask the
fourth, which still believes their old lists. The gateway takes that for "found". Its alert ends, and `sync` exits 0, even once all
nine archives are up and none has the write. So nobody puts the file again. That breaks Q122, Q123 and Q128.

Right: `sync` goes on exiting 3, as it does if the fourth has caught up before it is asked (--control).
"""

# Play: 90 s, race

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from testing.fleet.machine import enrol  # noqa: E402
from testing.fleet.streams import StreamLinks  # noqa: E402

from ..mesh import Mesh, alerts, held, wipe  # noqa: E402
from ..outcome import FAULT, said, setup, until, verdict, within  # noqa: E402


class SplitMesh(Mesh):
    """Each archive and gateway dials through a proxy of its own, so that the network can be cut."""

    links = StreamLinks()

    def enrol(self, role, names):
        nodes = [self.node(name) for name in names]
        for node in nodes:
            host = self.links.add(node.name)
            node.address = f"{host}:7411" if role == "archive" else None
        requests = {node: ["--address", node.address] if node.address else [] for node in nodes}
        enrol(self.admin, role, requests, self.root / os.urandom(4).hex())
        for node in nodes:
            node.write_config(self.links.settings(node.name))
        return nodes


def names(nodes):
    return [node.name for node in nodes]


with SplitMesh() as mesh:
    mesh.links.add("admin")
    mesh.admin.write_config(mesh.links.settings("admin"))
    (gauge,) = mesh.usual(archives=9)
    signers, slow = mesh.archives[:3], mesh.archives[3]
    sync = lambda: gauge.call("sync", "--timeout", "20s", check=False)
    gauge.start("--disk-budget", "1kB")
    gauge.put("old.txt", b"1.41", "--wait")
    until(lambda: all(held(archive) == 1 for archive in mesh.archives), "the first file does not spread")
    slow.restart("--rate-limit", "20kB")
    mesh.settle()

    mesh.links.cut("split", names([*signers, slow, gauge]), None, "reset")
    mesh.links.cut("radio", ["gauge"], [slow.name], "reset")
    gauge.put("new.jpg", os.urandom(4_000_000))
    until(lambda: not gauge.status()["objects"]["unreplicated"], "the write gets no receipts")
    until(lambda: slow.status()["objects"]["known"] == 2, "the slow archive does not hear of it")
    mesh.links.cut("split", [slow.name], None, "reset")
    gauge.stop()
    # No budget drops the copy of a write that is not announced, so the card loses it.
    for file in [*gauge.dir.glob("data/large/*"), *gauge.dir.glob("data/segments/*")]:
        file.unlink()
    for archive in signers:
        archive.stop()
    for archive in signers:
        wipe(archive)
        archive.start()
    until(lambda: all(archive.status()["state"] == "ready" for archive in signers), "they do not catch up")
    gauge.start("--disk-budget", "1kB")
    until(lambda: b"not found among the archives" in sync().stderr, "the archives do not sign that they lack it")

    if not FAULT:
        mesh.links.mend("split")
        until(lambda: slow.status()["objects"]["known"] == 1, "the slow archive does not catch up")
    for archive in signers:
        archive.stop()
    mesh.links.mend("split")
    until(lambda: slow.status()["holders"]["live"] == 6, "the slow archive does not come back")
    mesh.links.cut("radio", ["gauge"], names(it for it in mesh.archives if it is not slow), "reset")
    first = sync()

    for archive in signers:
        archive.start()
    mesh.links.mend_all()
    mesh.settle()
    until(lambda: all(it.status()["holders"]["live"] == 9 for it in mesh.archives), "the mesh does not heal")
    setup({held(archive) for archive in mesh.archives} == {1}, "an archive has the write")
    gauge.restart("--disk-budget", "1kB")
    is_told = within(20, lambda: sync().returncode == 3)
    read = mesh.admin.call("get", "gauge/new.jpg", check=False)
    print(f"with only the slow archive in reach, sync exits {first.returncode}; with all, it is told again: {is_told}")
    verdict(first.returncode and is_told, f"sync exits 0, the alerts are {alerts(gauge)}, and a read gives {said(read)}")
