"""A logger makes a database for each day, with the same number of rows. It dies in a commit, and a script later clears that
day's database away, but not its journal.

Right: the later days are saved. With --control the journal is cleared away too.
"""

# Play: 15 s, steady

import shutil
import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict


def make(day):
    db = sqlite3.connect(ROOT / f"{day}.db")
    with db:
        db.execute("create table rain(time, mm)")
        db.executemany("insert into rain values (?, 0.5)", [(f"2026-06-0{day} {it:04}",) for it in range(1440)])
    return db


mesh()
gauge = Station().start()
dying = make(1)
dying.executescript("pragma cache_size=2; begin; update rain set mm = 1.5")
if FAULT:
    shutil.copy(ROOT / "1.db-journal", gauge / "1.db-journal")
for day in 2, 3:
    make(day).close()
    shutil.move(ROOT / f"{day}.db", gauge / f"{day}.db")
    run = gauge.sync(2, check=False)
names = [name for name, _ in gauge.names() if name.endswith(".db")]
verdict(len(names) < 2, f"{names} are listed; sync exits {run.returncode}: {run.stdout + run.stderr}")
