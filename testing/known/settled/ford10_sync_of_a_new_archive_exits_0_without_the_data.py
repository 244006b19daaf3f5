"""A new archive joins while the others' buckets have an outage, so it can fetch none of the history. Every archive is up. After some
minutes, with the default settings, it has discounted them all for not serving. `sync` there then exits 0, though the archive holds
no object. It may even say that it is `ready`. That breaks P4 (docs/OPERATIONS.md: `sync` on a new archive "returns once it has
everything"), on which the next step of retiring an archive relies.

Right: `sync` waits, or fails, as it does if the holders are off. With no outage (--control) it exits 0, and the archive has all.
"""

# Play: 420 s, race, heavy

import os

from testing.fleet.machine import was_killed
from testing.known.bucket import Bucket
from testing.known.mesh import Mesh, alerts, held
from testing.known.outcome import FAULT, setup, until, verdict


class Provider(Bucket):
    is_down = False

    def answer(self, key, body):
        self.reply(503) if Provider.is_down else super().answer(key, body)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    for number in range(3):
        gauge.put(f"picture-{number}.jpg", os.urandom(1_500_000), "--wait")
    variables = Provider.serve()
    for archive in mesh.archives:
        archive.env = variables
        archive.restart("--cold-store", "s3://cold/river", "--hot-bytes", "0")
        mesh.settle()
    until(lambda: not any(file for it in mesh.archives for file in it.dir.glob("data/large/*")), "nothing moves")

    Provider.is_down = FAULT
    (new,) = mesh.enrol("archive", ["new"])
    mesh.admin.call("sync")
    new.start()
    sync = new.run("sync", "--timeout", "400s", limit_s=500)
    setup(not was_killed(sync) and (FAULT or sync.returncode == 0), f"sync fails: {sync.stderr.decode()}")
    verdict(
        sync.returncode != 0 or held(new) == 3,
        f"sync exits 0 and says {sync.stderr.decode()!r}, but the archive holds {held(new)} objects of 3. "
        f"It is {new.status()['state']}, and has the alerts {alerts(new)}",
    )
