"""A database that is moved out while the gateway is off leaves the listing in silence, if the next one has had more commits by its return.

A technician archives readings.db, and the logger begins another. The two share no row, and are two inodes.

It breaks Q234, Q235 ("hidden only if it is the start of the newer") and P60. THREAT_MODEL.md admits the guess only "between two scans".
Right: both stay listed. With --control the new one has fewer commits.
"""

import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict


def log(month, count):
    database = sqlite3.connect(gauge / "readings.db", isolation_level=None)
    database.executescript("PRAGMA synchronous = OFF; CREATE TABLE readings (time, level)")
    for hour in range(count):
        database.execute("INSERT INTO readings VALUES (?, 1200)", (f"{month} hour {hour}",))
    database.close()


mesh()
gauge = Station()
log("January", 48)
gauge.start().sync()
gauge.stop()
old = (gauge / "readings.db").rename(ROOT / "january.db").read_bytes()
log("February", 72 if FAULT else 24)
gauge.start().sync(2)
files, code, warnings = gauge.mirror()
verdict(
    old not in files.values() and not code and not warnings,
    f"January is listed: {old in files.values()}; {sorted(files)}; exit {code}, {len(warnings)} warnings",
)
