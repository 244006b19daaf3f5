"""A database that the logger begins again with `cp empty.db readings.db` drops out of the listing, with no warning.

THREAT_MODEL.md says that a database which a copy replaces is taken for "two databases, unless the new one has more
commits and is no shorter". Here the new one has fewer commits and is shorter. But `cp` writes into the old inode, and
the gateway then takes it for a later version. So last month's readings are in no listed file, and `get -r` exits 0.

It breaks that row, and P60. Right: the old database stays listed, as readings~….db. --control renames the copy into
place.
"""

# Play: 15 s, race

import os
import shutil
import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, csv, mesh, verdict

mesh()
gauge = Station()
sqlite3.connect(ROOT / "empty.db", isolation_level=None).execute("create table readings(row)")
shutil.copy(ROOT / "empty.db", gauge / "readings.db")
gauge.start()
for first in (0, 100):
    database = sqlite3.connect(gauge / "readings.db", isolation_level=None)
    for row in csv(first, 100).splitlines():
        database.execute("insert into readings values (?)", [row])
    database.close()
    gauge.sync()
full = (gauge / "readings.db").read_bytes()
if FAULT:
    shutil.copy(ROOT / "empty.db", gauge / "readings.db")
else:
    os.rename(shutil.copy(ROOT / "empty.db", gauge / "readings.tmp"), gauge / "readings.db")
gauge.sync(4)
files, code, warnings = gauge.mirror()
is_hidden = full not in files.values()
verdict(
    is_hidden and code == 0 and not warnings,
    f"get -r exits {code} with {len(warnings)} warnings and gives {sorted(files)}; the database of 200 readings is {'not ' * is_hidden}among them",
)
