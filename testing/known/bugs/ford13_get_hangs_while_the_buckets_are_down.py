"""Every holder of a picture has moved it to a bucket, and the buckets have an outage. The archives say so, and the laptop shows
`archive_cold_store_down`. A laptop that has never listed the picture exits 3 after about 40 s, since K51 was fixed. But on one
that has listed it, `get` says nothing for nearly five minutes first. All settings are the defaults. That breaks P14.

Right: it exits 3 within a minute or so. With no outage (--control) it gives the picture.
"""

# Play: 130 s, steady

import os

from testing.fleet.machine import was_killed
from testing.known.bucket import Bucket
from testing.known.mesh import Mesh, alerts
from testing.known.outcome import FAULT, said, setup, until, verdict

LIMIT_S = int(os.environ.get("PATIENCE_S", 120))


class Provider(Bucket):
    is_down = False

    def answer(self, key, body):
        self.reply(503) if Provider.is_down else super().answer(key, body)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    picture = os.urandom(1_500_000)
    gauge.put("picture.jpg", picture, "--wait")
    mesh.admin.start()
    setup(b"picture.jpg" in mesh.admin.call("ls").stdout, "the picture is not listed")
    variables = Provider.serve()

    def restart_with_buckets():
        for archive in mesh.archives:
            archive.env = variables
            archive.restart("--cold-store", "s3://cold/river", "--hot-bytes", "0")
            mesh.settle()

    restart_with_buckets()
    until(lambda: not any(file for it in mesh.archives for file in it.dir.glob("data/large/*")), "nothing moves")
    Provider.is_down = FAULT
    # This only has the archives notice the outage at once, and forget what they have cached.
    restart_with_buckets()
    until(lambda: ("archive_cold_store_down" in alerts(mesh.admin)) == FAULT, "the laptop hears of no outage")

    read = mesh.admin.run("get", "gauge/picture.jpg", limit_s=LIMIT_S)
    outcome = f"has not ended after {LIMIT_S} s" if was_killed(read) else "has ended"
    verdict(read.returncode == 3 if FAULT else read.stdout == picture, f"get {outcome}: {said(read)}")
