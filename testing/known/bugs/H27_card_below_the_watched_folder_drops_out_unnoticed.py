"""A logger's card is mounted on a folder inside the watched one (`watch = "/media"`, or one card for each of two
loggers). It drops out, and no alert is raised; the other logger keeps `no_data` away too. WATCHING.md: "The logger's
card drops out: you get the alert `watch_gone`".

Right: an alert. (--control: the card is mounted on the watched folder itself. )
"""

import subprocess

from ..mesh import Mesh, alerts, append, rows
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    (gauge,), folder = mesh.usual(), mesh.folder()
    card = mesh.folder("logger/card") if FAULT else folder
    subprocess.run(["mount", "-t", "tmpfs", "card", card], check=True)
    gauge.start("--watch", folder, "--watch-interval", "200ms")
    append(card / "level.csv", rows(1, 5))
    mesh.until_reads("gauge/card/level.csv" if FAULT else "gauge/level.csv", rows(1, 5))
    subprocess.run(["umount", "--lazy", card], check=True)
    verdict(within(15, lambda: alerts(gauge)), "75 scans after the card dropped out, the gateway has no alert")
