"""Rows that a scan has seen are lost at a rotation, because the gateway's own spare copies leave its spool no room.

By default a gateway keeps what is replicated until only 64 MiB of its card are free, so every card comes to this. Those copies make
way for a save, but not for the spool, which takes at most half of what is free. So a burst of over 32 MiB is compressed from the
logger's own file, and the rest of it is lost when logrotate truncates that. With a `--disk-budget`, the same card saves every row.
Right: the copies make way, and every row is saved.
"""

# Play: 100 s, race

import os
import random
import shutil
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict

CARD_BYTES, ROWS = 240 << 20, 250_000

with Mesh() as mesh:
    card = mesh.small_disk("gauge", CARD_BYTES)
    (gauge,) = mesh.usual()
    logger = mesh.folder()
    gauge.start("--watch", logger, "--watch-interval", "1s", *([] if FAULT else ["--disk-budget", "10MB"]))
    # It sends a cardful of pictures.
    for number in range(100):
        gauge.put(f"{number}.raw", os.urandom(CARD_BYTES // 100), "--wait")
    free = shutil.disk_usage(card).free

    dice = random.Random(1)
    when = lambda row: time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(1_767_225_600 + row))
    values = [f"{dice.random():.6f}" for _ in range(5000)]
    line = lambda row: f"{when(row)},{row},{','.join(dice.choices(values, k=24))}\n".encode()
    rows = [line(row) for row in range(ROWS)]
    (logger / "level.csv").write_bytes(rows[0])
    gauge.call("sync")
    with open(logger / "level.csv", "ab") as log:
        log.write(b"".join(rows[1:]))
    # Four scans.
    time.sleep(4)
    (logger / "level.csv").write_bytes(line(ROWS))
    time.sleep(3)
    synced = gauge.call("sync", check=False)

    mesh.admin.call("get", "-r", "--stale", "gauge/level", "-o", mesh.root / "mirror", check=False)
    saved = {row for it in (mesh.root / "mirror").rglob("*") if it.is_file() for row in it.read_bytes().splitlines(True)}
    lost = len(set(rows) - saved)
    verdict(
        not lost,
        f"{lost} of {ROWS} rows are lost. Nothing waited on the card, and {free >> 20} of its {CARD_BYTES >> 20} MiB were free. "
        f"sync exits {synced.returncode}, and the alerts are {alerts(gauge)}",
    )
