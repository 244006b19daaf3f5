"""A gateway that only exports loses an object, and a courier carries its report. Its card is then put back from an image,
and it goes on exporting. `gateway_saved_lost` stands, and a `write-off` on the gateway does not end it.

Right: the alert ends with the next file that is carried. With --control the card is not put back.
"""

import itertools
import os

from ..mesh import Mesh, alerts, image, restore
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,), sticks = mesh.usual(), (mesh.root / f"stick-{number}" for number in itertools.count())

    def carry():
        stick = next(sticks)
        gauge.call("export", stick, check=False)
        mesh.admin.call("import", stick, check=False)
        mesh.admin.call("sync", check=False)

    gauge.put("first", b"1.42")
    carry()
    earlier = image(gauge)
    gauge.put("lost", os.urandom(50_000))
    path = max((gauge.dir / "data/outbox").glob("0*"), key=lambda log: log.stat().st_mtime_ns)
    with open(path, "r+b") as log:
        log.seek(len(path.read_bytes().rstrip(b"\0")) - 20_000)
        log.write(bytes(16))
    carry()
    until(lambda: "gateway_saved_lost" in alerts(mesh.archives[0]), "the loss is not reported")
    if FAULT:
        restore(gauge, earlier)
    gauge.call("write-off", check=False)
    for number in range(3):
        gauge.put(f"later-{number}", b"1.43")
    carry()
    carry()
    has_ended = within(20, lambda: "gateway_saved_lost" not in alerts(mesh.archives[0]))
    verdict(has_ended, f"an archive has {alerts(mesh.archives[0])}")
