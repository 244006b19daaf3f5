"""A gateway has no clock, so it boots into 1970 (or its image's date). Its month never changes, so all that it ever
sends counts against one --monthly-budget, and once that is spent it never sends data again, though archives tell it the
time. OPERATIONS.md: it "sends its data next month"; `budget_spent`: "or wait".

Right: it sends once a month has passed. (--control: its clock is right. )
"""

import os

from ..mesh import Mesh, alerts, rows, wrong_clock
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,), budget = mesh.usual(), ["--monthly-budget", "300kB"]
    gauge.env = wrong_clock(FAKETIME="@1970-01-02 00:00:00" if FAULT else "+0d")
    gauge.start(*budget)
    is_spent = lambda: "budget_spent" in alerts(gauge)
    for photo in range(8):
        gauge.put(f"{photo}.jpg", os.urandom(100_000))
        until(lambda: is_spent() or not gauge.status()["objects"]["unreplicated"], "a photo is not sent")
        if is_spent():
            break
    until(is_spent, "the budget is not spent")
    gauge.put("waiting.csv", rows(1, 5))
    for node in mesh.nodes:
        node.stop()
        node.env = wrong_clock(FAKETIME="+100d")
    gauge.env = wrong_clock(FAKETIME="@1970-04-12 00:00:00" if FAULT else "+100d")
    for archive in mesh.archives:
        archive.start()
    gauge.start(*budget)
    gauge.call("sync", "--timeout", "20s", check=False)
    run = mesh.read("gauge/waiting.csv")
    verdict(
        run.stdout == rows(1, 5),
        f"100 days later, by every clock, the gateway has {alerts(gauge)} and {gauge.status()['link']}",
    )
