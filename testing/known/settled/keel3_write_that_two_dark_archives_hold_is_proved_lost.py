"""Of nine archives, three sign for a write while they are cut off from the rest. One of them then loses its disk, and comes back.
The other two are only dark, and still have the write. Three archives now sign that it is lost. `sync` says that "every archive has
lost some data", and advises `write-off`. The gateway's copy is taken with no keys, so the archives raise `keys_lost`, and even the
station's older files, which seven archives have, are refused. That breaks B3, P35, P161, Q123 and Q129.

Right: nobody says that every archive has lost anything while two of its signers are unheard, and the older file reads. It is so if
the third is only dark too (--control). `sync` may exit 3 because the write is not announced, or because it cannot tell.
"""

# Play: 70 s, steady

import os

from testing.fleet.machine import enrol
from testing.fleet.streams import StreamLinks

from ..mesh import Mesh, alerts, held, wipe
from ..outcome import FAULT, said, setup, until, verdict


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


with SplitMesh() as mesh:
    mesh.links.add("admin")
    mesh.admin.write_config(mesh.links.settings("admin"))
    (gauge,) = mesh.usual(archives=9)
    signers, others = mesh.archives[:3], mesh.archives[3:]
    gauge.put("old.txt", b"1.41", "--wait")
    until(lambda: all(held(archive) == 1 for archive in mesh.archives), "the first file does not spread")
    gauge.start()
    gauge.call("sync")

    mesh.links.cut("split", [archive.name for archive in signers] + ["gauge"], None, "reset")
    gauge.put("new.txt", b"1.42")
    until(lambda: not gauge.status()["objects"]["unreplicated"], "the write gets no receipts")
    setup([held(archive) for archive in mesh.archives] == [2] * 3 + [1] * 6, "other archives have the write")
    gauge.stop()

    signers[0].stop()
    mesh.links.cut("split", [archive.name for archive in signers[1:]], None, "reset")
    if FAULT:
        wipe(signers[0])
        signers[0].start()
        until(lambda: signers[0].status()["state"] == "ready", "the emptied archive does not catch up")

    sync = gauge.call("sync", "--timeout", "60s", check=False)
    read = mesh.admin.call("get", "gauge/old.txt", check=False)
    raised = sorted({code for archive in others for code in alerts(archive) if "keys_lost" in code})
    setup([held(archive) for archive in signers[1:]] == [2, 2], "the dark archives do not have the write")
    verdict(
        b"every archive has lost" not in sync.stderr and not raised and read.stdout == b"1.41",
        f"sync: exit {sync.returncode}, {sync.stderr.decode()!r}; the archives raise {raised}; the older file: {said(read)}",
    )
