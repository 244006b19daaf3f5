"""A database that is uploaded through S3 has 20 of its 220 rows in the folder that `get -r` makes, with no warning.

A script uploads whichever files have changed. So readings.db goes once, then its `-wal` as rows come, and at last
readings.db again, once the logger has closed it and SQLite has deleted the log. `get -r` lays that old log beside the final
database, and SQLite plays it. It takes only that the last two uploads are under ten minutes apart, and nearer than the first two.

It is user16 by another path, and breaks READING.md ("once the database has been saved again without it, reads warn with the code
`leftover`"). The cause is `outlives` in reader/src/side_files.rs. An upload has no time of its own, so the log is paired
with whichever version of the database was saved nearest to it. Right: the log is left out, or the read warns.
With --control the database is uploaded each time that its log is.
"""

# Play: 15 s, race

import sqlite3
import time

from _mesh import FAULT, LOGGER, ROOT, bm, mesh, serve_s3, verdict


def upload(*names):
    for name in names:
        s3.upload_file(str(LOGGER / name), "blindmesh", name)


mesh()
s3, logger = serve_s3("gauge"), sqlite3.connect(LOGGER / "readings.db", isolation_level=None)
logger.executescript("pragma journal_mode=wal; create table readings(level); pragma wal_checkpoint(truncate)")
upload("readings.db")
time.sleep(8)
logger.execute("insert into readings values " + ",".join(["(1)"] * 20))
upload(*[] if FAULT else ["readings.db"], "readings.db-wal")
time.sleep(2)
logger.execute("insert into readings values " + ",".join(["(2)"] * 200))
logger.close()
upload("readings.db")
bm("gauge", "sync")

run = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=False)
[(count,)] = sqlite3.connect(ROOT / "copy/gauge/readings.db").execute("select count(*) from readings")
verdict(count != 220 and not run.stderr, f"the copy has {count} of 220 rows; exit {run.returncode}, warnings {run.stderr}")
