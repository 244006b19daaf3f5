"""A laptop is on a thin line, and a gateway that has often been wiped has a long entry in the archives' have-lists.
Each change sends that entry again, faster than the line carries it, and heartbeats wait behind all that is queued. The
laptop calls healthy archives dark, on a link that never stops delivering. This is the likely cause of seed 90017 of
`testing/promises`, where the thin line was an archive's.

Right: a list that is out of date is not sent, or heartbeats go first. With `--control` the line is fast.
"""

from ..hostile import Thief, label
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within
from ..radio import HERE, Radio

RUNS = 500

with Mesh(host=HERE) as mesh:
    radio = Radio(16_000 if FAULT else 2_000_000, 0.05)
    (gauge,), laptop = mesh.usual(), mesh.admin
    producer = Thief(gauge, mesh.archives[0])

    def publish():
        producer.publish((label("level.csv"), b"1.42\n"))

    for _ in range(RUNS):
        producer.position, producer.prev = producer.position + 10, None
        publish()
    laptop.call("sync")
    radio.put_behind(laptop)
    radio.up = True
    laptop.start()
    until(lambda: sum(it["live"] for it in laptop.status()["archives"]) == 3, "the laptop does not reach the archives")

    def is_alarmed():
        publish()
        return "holders_dark" in alerts(laptop)

    is_dark = within(120, is_alarmed)
    others = [alerts(archive) for archive in mesh.archives]
    verdict(not is_dark, f"the laptop calls archives dark, after {radio.carried} bytes; theirs: {others}", is_race=True)
