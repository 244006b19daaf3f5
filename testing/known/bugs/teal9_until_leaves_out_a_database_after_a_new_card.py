"""After a gateway gets a new card, `--until` leaves out a database that was begun in the period, and has only gained rows.

Right: the rows of 1 November, or a warning. With --control the gateway keeps its card.
"""

# Play: 10 s, steady

import os
import sqlite3

from testing.known.mesh import Mesh, wipe
from testing.known.outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "log.db"
    flags = ["--watch", log.parent, "--watch-gather-for", "0s"]
    for day in (1, 6, 7):
        # No scan may see the file before it has its date.
        gauge.stop()
        if FAULT and day == 7:
            wipe(gauge)
            gauge.start(*flags)
            gauge.call("sync")
            gauge.stop()
        db = sqlite3.connect(log)
        with db:
            db.execute("create table if not exists readings(time, level)")
            db.execute("insert into readings values (?, 1.5)", (f"2026-11-{day:02} 00:00",))
        db.close()
        os.utime(log, (1_793_491_200 + (day - 1) * 86_400,) * 2)
        gauge.start(*flags)
        gauge.call("sync")
    run = mesh.admin.call("get", "-r", "gauge/", "--until", "2026-11-03", "-o", mesh.root / "out", check=False)
    has_rows = any(b"2026-11-01" in path.read_bytes() for path in (mesh.root / "out").rglob("log*"))
    verdict(has_rows or run.returncode != 0 or run.stderr, f"the rows of 1 November are left out: {said(run)}")
