"""Two archives of three keep their older data in buckets at one provider, which has an outage. Both are up, have room, and say
`cold_store_down`. But they cannot answer audits, so after 90 s the others discount them, and offer them no new data. From then on
no write is confirmed: `put --wait` stands still. That breaks Q253 and P28 (docs/COLD-STORE.md: the archive "takes new data for as
long as its disk has room"). The short `--audit-interval` only brings the first audit forward.

Right: the write is confirmed, as it is in the outage's first minute, and as it is with no outage (--control).
"""

# Play: 160 s, steady

import os

from testing.fleet.machine import was_killed
from testing.known.bucket import Bucket
from testing.known.mesh import Mesh, alerts
from testing.known.outcome import FAULT, setup, until, verdict, within


class Provider(Bucket):
    is_down = False

    def answer(self, key, body):
        self.reply(503) if Provider.is_down else super().answer(key, body)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    cold, variables = mesh.archives[:2], Provider.serve()
    for archive in mesh.archives:
        archive.env = variables
        flags = ["--cold-store", "s3://cold/river", "--hot-bytes", "0"] if archive in cold else []
        archive.configure('audit-interval = "1s"')
        archive.restart(*flags)
        mesh.settle()
    gauge.start()
    for number in range(8):
        gauge.put(f"picture-{number}.jpg", os.urandom(1_500_000), "--wait")
    until(lambda: not any(file for it in cold for file in it.dir.glob("data/large/*")), "nothing moves")

    Provider.is_down = FAULT
    if FAULT:
        until(lambda: all("cold_store_down" in alerts(archive) for archive in cold), "nobody notices the outage")
    gauge.put("early.txt", b"1.42", "--wait")

    def is_discounted_by_all(archive):
        views = [it for other in mesh.archives if other is not archive for it in other.status()["archives"]]
        return all(it["discounted"] for it in views if it["name"] == archive.name)

    within(240 if FAULT else 110, lambda: all(map(is_discounted_by_all, cold)))
    late = gauge.run("put", "--wait", "--name", "late.txt", "-", data=b"1.43", limit_s=45)
    setup(all(archive.process.poll() is None for archive in mesh.archives), "an archive has ended")
    outcome = "has not ended after 45 s" if was_killed(late) else f"exits {late.returncode}: {late.stderr.decode()}"
    verdict(
        late.returncode == 0,
        f"put --wait {outcome}. The gateway's alerts are {alerts(gauge)}, and an archive's {alerts(mesh.archives[2])}",
    )
