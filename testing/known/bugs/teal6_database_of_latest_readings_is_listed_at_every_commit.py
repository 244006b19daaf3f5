"""A database with the present values of 32 numbered channels stays listed anew at every commit, if each row names its unit.

With --queue it is an outbox of one or two rows. Right: one file, as docs/WATCHING.md says.
With --control the channels have no unit.
"""

# Play: 10 s, steady

import sqlite3
import sys

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    folder = mesh.folder()
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    for turn in range(4):
        count = 1 + turn % 2 if "--queue" in sys.argv and FAULT else 32
        rows = [(it, "degC" if FAULT else None, f"2026-05-04 08:{turn:02}:00", it + turn / 10) for it in range(count)]
        db = sqlite3.connect(folder / "latest.db")
        with db:
            db.execute("create table if not exists latest(channel integer primary key, unit, time, value)")
            db.execute("delete from latest")
            db.executemany("insert into latest values (?, ?, ?, ?)", rows)
        db.close()
        gauge.call("sync")
    names = [it["name"] for it in mesh.admin.lines("ls", "gauge/", "--names")]
    verdict(len(names) == 1, f"{len(names)} files are listed: {names}")
