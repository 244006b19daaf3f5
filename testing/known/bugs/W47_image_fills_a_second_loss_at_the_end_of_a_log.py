"""A gateway has had a loss, which is written off. Then the newest version of a file rots, and the card is put back from an
image, whose next save takes that position. A read gives the older version, with exit 0 and no word.

Right: a refusal or a warning. (--control: there was no earlier loss.)
"""

import os

from ..mesh import Mesh, alerts, image, restore
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()

    def save_and_rot(name):
        gauge.put(name, os.urandom(30_000))
        with open(max((gauge.dir / "data/outbox").glob("0*")), "r+b") as log:
            log.seek(-10_000, os.SEEK_END)
            log.write(bytes(16))
        gauge.call("sync", check=False)

    gauge.put("first", b"first", "--wait")
    if FAULT:
        save_and_rot("photo")
        gauge.call("write-off")
    gauge.put("rating", b"older", "--wait")
    backup = image(gauge)
    save_and_rot("rating")
    until(lambda: mesh.read("gauge/rating").returncode == 3, "the loss is not told")

    restore(gauge, backup)
    gauge.put("other", b"other", "--wait")
    gauge.call("sync")
    until(lambda: not any(map(alerts, mesh.archives)), "the alert does not end")
    run = mesh.read("gauge/rating")
    verdict(run.returncode != 0 or run.stderr, said(run))
