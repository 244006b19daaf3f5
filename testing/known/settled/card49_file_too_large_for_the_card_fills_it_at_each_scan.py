"""A film is larger than the room that is left on the gateway's card. At each scan the gateway writes it again until the card has no
byte free, so unrelated `put`s and the logger's own writes fail now and then. Deleting the film, as a camera's ring does, cures
nothing: the gateway keeps it open, so its room is never freed, the filling goes on, and `sync` exits 3 until a restart.

Right: the rest goes on, and once the film is deleted the alert ends and its room comes back. With --control the film is small.
With --database it is a database, whose snapshot does not fit.
"""

# Play: 60 s, steady

import os
import shutil
import sqlite3
import sys
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    card = mesh.small_disk("card", 120 << 20)
    [gauge] = mesh.usual()
    shutil.copytree(gauge.dir, card / "node", ignore=shutil.ignore_patterns("*sock*"))
    gauge.dir, logger = card / "node", card / "logger"
    logger.mkdir()
    film = os.urandom((70 if FAULT else 10) << 20)
    if "--database" in sys.argv:
        database = sqlite3.connect(logger / "film.mp4", isolation_level=None)
        database.execute("create table frames as select ?", (film,))
        database.close()
    else:
        (logger / "film.mp4").write_bytes(film)
    gauge.start("--watch", logger, "--watch-interval", "1s")
    until(lambda: "watch_unsaved" in alerts(gauge) or gauge.call("sync", check=False).returncode == 0, "no scan ends")
    refused, tries, end = 0, 0, time.monotonic() + 10
    while time.monotonic() < end:
        tries += 1
        try:
            (logger / ".picture").write_bytes(bytes(1 << 20))
        except OSError:
            refused += 1
        (logger / ".picture").unlink(missing_ok=True)
        time.sleep(0.005)
    (logger / "film.mp4").unlink()
    is_cured = within(30, lambda: gauge.call("sync", check=False).returncode == 0)
    free = max(shutil.disk_usage(card).free for _ in range(20) if not time.sleep(0.1)) >> 20
    verdict(
        not refused and (is_cured or free > 80),
        f"{refused} of the logger's {tries} writes of 1 MiB failed for want of room. 30 s after the film was deleted, "
        f"{free} of 120 MiB are free, sync {'succeeds' if is_cured else 'fails'}, and the alerts are {alerts(gauge)}",
    )
