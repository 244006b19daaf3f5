"""On a gateway that sleeps between its runs, each new backup of a database leaves the last one listed aside, and S3
refuses that.

A logger backs its SQLite database up to readings.tmp and renames that to readings.db. Rows are only ever added. The
gateway is stopped meanwhile. 3246982c lists one file with five versions. Today's program lists five files, warns of
three, and S3 refuses those, so `aws s3 sync` of the station fails. While the gateway runs, the same logger gives one
file.

Right: one file. --control leaves the gateway running.
"""

# Play: 20 s, race

import sqlite3

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, s3_get, serve_s3, verdict

mesh()
gauge = Station().start()
live = sqlite3.connect(ROOT / "live.db")
live.execute("create table readings(time, record, level, temp, battery)")
for day in range(5):
    if FAULT:
        gauge.stop()
    with live:
        live.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(288 * day, 288))
    (gauge / "readings.tmp").write_bytes((ROOT / "live.db").read_bytes())
    (gauge / "readings.tmp").rename(gauge / "readings.db")
    if FAULT:
        gauge.start()
    gauge.sync()
files, code, warnings = gauge.mirror()
s3 = serve_s3()
refused = [name for name in files if isinstance(s3_get(s3, f"gauge/{name}"), int)]
verdict(len(files) > 1, f"{len(files)} files; exit {code}, {len(warnings)} warnings; S3 refuses {len(refused)}")
