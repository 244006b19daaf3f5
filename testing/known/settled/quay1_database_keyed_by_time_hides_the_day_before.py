"""A day's SQLite database hides the last day's, in silence, if the time is its INTEGER PRIMARY KEY.

A tipping bucket has `tips(time integer primary key, mm)`, where each tip is 0.2 mm. It makes a new database each day, and
renames it onto `day.db`. No two days share a row, and yet each day that has no more tips than the next leaves the listing.
With --card the gateway's card is wiped between the days, and it is the laptop that hides them. The Python reader does not.

It breaks P33, P60 and Q224. The cause is `Pages::record` in reader/src/overlap/table_rows.rs. It leaves out the rowid, but
SQLite keeps an INTEGER PRIMARY KEY only there, and has NULL in the record. So all tips have one hash. `fate_of` in
frontends/src/watch/tables.rs then says `Kept`, and `Side::has_its_rows_in` says the same after a wipe.
Right: each day stays listed. With --control the time is a plain column.
"""

# Play: 10 s, steady

import shutil
import sqlite3
import sys

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict

mesh()
gauge = Station().start()
for day in range(1, 4):
    if "--card" in sys.argv and day > 1:
        gauge.stop()
        shutil.rmtree(ROOT / "gauge/data")
    db = sqlite3.connect(ROOT / f"{day}.db")
    db.execute(f"create table tips(time integer {'primary key' * FAULT}, mm real)")
    with db:
        times = range(1_780_000_000 + 86_400 * day, 1_780_050_000 + 86_400 * day, 600 // day)
        db.executemany("insert into tips values (?, 0.2)", [(it,) for it in times])
    db.close()
    shutil.move(ROOT / f"{day}.db", gauge / "day.db")
    if "--card" in sys.argv and day > 1:
        gauge.start()
    gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) < 3, f"{len(files)} of 3 days are listed; exit {code}; warnings: {str(warnings)[:300]}")
