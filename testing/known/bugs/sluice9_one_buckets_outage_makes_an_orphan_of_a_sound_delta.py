"""One of three archives has moved a watched file to its bucket, which is down. The gateway then sends a small change to it.

Two archives have the file on their own disks. Yet `sync` stands still for a minute, and exits 3, saying that the archives
could not give that file, which must then go whole. Right: `sync` exits 0, since the base can be read.
"""

# Play: 80 s, steady

import os
import time

from ..bucket import Bucket
from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

SIZE = 1_500_000


class Failing(Bucket):
    is_down = False

    def answer(self, key, body):
        if Failing.is_down:
            self.reply(503, b"<Error><Code>ServiceUnavailable</Code></Error>")
        else:
            super().answer(key, body)


with Mesh() as mesh:
    [gauge], logger = mesh.usual(), mesh.folder()
    cold, picture = mesh.archives[0], bytearray(os.urandom(SIZE))
    cold.env = Failing.serve()
    (logger / "state.bin").write_bytes(picture)
    gauge.start("--watch", logger, "--watch-interval", "200ms", "--watch-overwritten", "state.bin")
    gauge.call("sync")
    mesh.until_reads("gauge/state.bin", picture)
    cold.restart("--cold-store", "s3://river/history", "--hot-bytes", "0")
    until(lambda: list(cold.dir.glob("data/cold-large/*")) and not list(cold.dir.glob("data/large/*")), "nothing moves")
    mesh.settle()
    gauge.call("sync")

    Failing.is_down = FAULT
    picture[5000:5004] = b"1.42"
    (logger / "state.bin").write_bytes(picture)
    time.sleep(1)
    began = time.monotonic()
    sync = gauge.call("sync", check=False)
    took = time.monotonic() - began
    verdict(sync.returncode == 0, f"sync exits {sync.returncode} after {took:.0f} s: {sync.stderr.decode()[:160]}")
