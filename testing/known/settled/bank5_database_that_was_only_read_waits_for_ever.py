"""Somebody reads a finished database that is in WAL mode, and closes it. From then on each `sync` says that a file is not saved
yet, though all of it is, and `--watch-delete` never deletes it. There is no alert.

It breaks Q241 and P63's purpose. The cause is `is_as_before_its_wal` in `still_fits`, in frontends/src/watch/matching/checking.rs,
which came with the fix of left19. A reader makes an empty `-wal`, and removes it with no checkpoint, so the database is taken
for one that has lost its commits. Right: it is deleted. With --control nobody reads it.
"""

# Play: 25 s, steady

import sqlite3
import time

from _gate import Station, warnings
from _mesh import FAULT, mesh, verdict, within

mesh()
gauge = Station("gauge", "--watch-delete", "--watch-finished-after", "6s").start()
db = sqlite3.connect(gauge / "day.db")
db.executescript("pragma journal_mode=wal; create table readings(level); insert into readings values (1)")
db.close()
gauge.sync()
if FAULT:
    db = sqlite3.connect(gauge / "day.db")
    db.execute("select * from readings").fetchall()
    gauge.sync()
    db.close()
time.sleep(7)
gauge.sync()
is_deleted = within(15, lambda: not (gauge / "day.db").exists())
verdict(not is_deleted, f"deleted: {is_deleted}; sync says {warnings(gauge.sync())}; alerts {gauge.alerts()}")
