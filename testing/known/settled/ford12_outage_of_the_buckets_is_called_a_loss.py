"""In a mesh with shares, every archive is up, and says `cold_store_down`, since the buckets have an outage. They cannot answer audits, so a running laptop
discounts them, and forgets what they claim. Its reads then say that the station's objects "are lost", and advise `write-off`.
The buckets have every byte. That breaks P28, P24 and Q123. The short `--audit-interval` only brings the first audit forward.

Right: the read is refused, and speaks of no loss. With no outage (--control) it gives the file.
"""

# Play: 130 s, steady

import os

from testing.fleet.machine import enrol
from testing.known.bucket import Bucket
from testing.known.mesh import Mesh, alerts, free_address, held
from testing.known.outcome import FAULT, setup, until, verdict, within


class Provider(Bucket):
    is_down = False

    def answer(self, key, body):
        self.reply(503) if Provider.is_down else super().answer(key, body)


with Mesh() as mesh:
    archives = mesh.archives = [mesh.node(f"archive-{number}") for number in range(5)]
    for archive in archives:
        archive.address = free_address()
    requests = {archive: ["--address", archive.address, "--room", "1GB"] for archive in archives}
    enrol(mesh.admin, "archive", requests, mesh.root / "tickets")
    (gauge,) = mesh.enrol("gateway", ["gauge"])
    mesh.admin.call("copies", "3", "--yes")
    for archive in archives:
        archive.start()
    mesh.settle()
    picture = os.urandom(1_500_000)
    gauge.put("picture.jpg", picture, "--wait")
    variables = Provider.serve()
    for archive in mesh.archives:
        archive.env = variables
        archive.restart("--cold-store", "s3://cold/river", "--hot-bytes", "0")
        mesh.settle()
    until(lambda: not any(file for it in mesh.archives for file in it.dir.glob("data/large/*")), "nothing moves")
    holders = {archive.name: archive for archive in archives if held(archive)}
    until(lambda: all(any(it.dir.glob("data/cold-segments/*")) for it in holders.values()), "no segment moves")

    Provider.is_down = FAULT
    mesh.admin.start("--audit-interval", "1s")
    until(lambda: mesh.admin.status()["objects"]["known"] == 1, "the laptop does not hear of the picture")
    discounted = lambda: {it["name"] for it in mesh.admin.status()["archives"] if it["discounted"]}
    within(200 if FAULT else 100, lambda: discounted() >= set(holders))
    read = mesh.admin.run("get", "gauge/picture.jpg", limit_s=60)
    raised, Provider.is_down = alerts(mesh.admin), False

    is_back = within(120, lambda: mesh.admin.call("get", "gauge/picture.jpg", check=False).stdout == picture)
    setup(is_back, "the picture does not read after the outage")
    verdict(b" lost" not in read.stderr, f"get exits {read.returncode}: {read.stderr.decode()} The alerts are {raised}")
