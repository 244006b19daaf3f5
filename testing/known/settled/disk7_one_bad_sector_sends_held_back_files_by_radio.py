"""One bad sector in `data/files/orders` sends held-back files by radio, if `hold-back` was set by an order.

Both copies of that small file lie in one sector. A start that cannot read it goes by its own settings at once, with no
alert, and releases the held-back outbox. The archives give the order back, but files have gone by then.

That breaks the rule that a held-back file is never sent by radio. It would be right to hold back what was held back,
until the archives have said which orders stand. The control restarts with no damage.
"""

# Play: 5 s, steady

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge")])
gauge.start()
gauge("sync", "--allow-held-back")
lap("set", "gauge", "hold-back=*.jpg")
gauge("sync", "--allow-held-back")
for number in range(20):
    gauge.put(f"{number}.jpg", os.urandom(200_000))
assert gauge.j("sync", "--allow-held-back")[0]["objects"]["held_back"] == 20
gauge.stop()
if FAULT:
    path = Path(gauge.dir, "data/files/orders")
    assert path.stat().st_size <= 4096
    path.write_bytes(bytes(path.stat().st_size))
gauge.start()
status = gauge.j("sync", "--allow-held-back")[0]
sent, held = status["link"]["sent"], status["objects"].get("held_back", 0)
verdict(
    sent > 100_000,
    f"after the restart the radio has carried {sent} bytes, {held} of 20 files are still held back, and the alerts are {gauge.alerts()}",
)
