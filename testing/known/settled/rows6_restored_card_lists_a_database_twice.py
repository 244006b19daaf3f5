"""After a gateway's card is put back, its database is listed twice, and S3 refuses one, until an admin settles it.

A logger only adds rows to readings.db. The gateway's card is restored from an image, and the logger commits once
more meanwhile. 3246982c lists one file. So does today's program with --declared, which declares it
`watch-overwritten`.

Right: one file. --control only restarts the gateway.
"""

# Play: 20 s, race

import sqlite3
import sys

from _gate import Station
from _lazy import copy_folder
from _mesh import FAULT, mesh, rows, s3_get, serve_s3, verdict

IS_DECLARED = "--declared" in sys.argv


def log(day):
    db = sqlite3.connect(gauge / "readings.db")
    with db:
        db.execute("create table if not exists readings(time, record, level, temp, battery)")
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(288 * day, 288))
    db.close()


mesh()
gauge = Station("gauge", *["--watch-overwritten", "readings.*"] * IS_DECLARED).start()
for day in range(5):
    if day in (1, 3):
        gauge.stop()
    if day == 1:
        copy_folder("gauge", "image")
    if day == 3 and FAULT:
        copy_folder("image", "gauge")
    log(day)
    if day in (1, 3):
        gauge.start()
    gauge.sync()
files, code, warnings = gauge.mirror()
s3 = serve_s3()
refused = [name for name in files if isinstance(s3_get(s3, f"gauge/{name}"), int)]
verdict(len(files) > 1, f"{sorted(files)}; exit {code}, {len(warnings)} warnings; S3 refuses {len(refused)}")
