"""A job opens a database, updates each sensor's latest reading in place, and closes it. With --journal it has no write-ahead log.

Right: one file is listed. Listings warn that earlier rows are folded, unless the name is declared overwritten (--control).
"""

# Play: 15 s, steady

import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict

mesh()
gauge = Station("gauge", *["--watch-overwritten", "state.db"] * (not FAULT)).start()
db = sqlite3.connect(gauge / "state.db")
db.execute(f"pragma journal_mode={'delete' if '--journal' in sys.argv else 'wal'}")
db.execute("create table latest(time, sensor primary key, level)")
for turn in range(5):
    db.close()
    db = sqlite3.connect(gauge / "state.db")
    with db:
        rows = [(f"2027-01-09 12:0{turn}:0{it}", f"sensor-{it}", turn + it) for it in range(4)]
        db.executemany("replace into latest values (?, ?, ?)", rows)
    db.close()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1 or bool(warnings) != FAULT, f"`get -r` gives {sorted(files)}; exit {code}; warnings: {str(warnings)[:200]}")
