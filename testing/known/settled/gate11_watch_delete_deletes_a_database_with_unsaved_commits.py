"""`watch-delete` deletes a SQLite database whose last commits were never saved, if `watch-ignore` covers its `-wal`.

An operator lists "*-wal" and "*-shm" in `watch-ignore`, as one does for any tool that copies files. The gateway then no
longer knows that the database has a write-ahead log. Commits change only that log, so the database counts as finished
and saved while its logger goes on committing. Once the logger dies, so that nothing has the file open, the gateway
deletes the database. The commits are on no archive, and a `-wal` cannot be opened without its database. `sync` exits 0,
and there is no alert.

It breaks P63 ("only when it is finished, saved, read back") and "its last commit arrives in the end". Right: every
commit arrives, or the database stays. --control has no `watch-ignore`.
"""

# Play: 20 s, race

import sqlite3
import subprocess
import sys
import time

from _gate import Station
from _mesh import FAULT, ROOT, RUNNING, mesh, verdict

LOGGER = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; create table readings(number); pragma wal_checkpoint(truncate)")
print(flush=True)
for line in sys.stdin:
    database.execute("insert into readings values (?)", [int(line)])
    print(flush=True)
"""
mesh()
ignore = ["--watch-ignore", "*-wal", "--watch-ignore", "*-shm"] if FAULT else []
gauge = Station("gauge", "--watch-delete", "--watch-finished-after", "6s", *ignore)
command = [sys.executable, "-c", LOGGER, gauge / "readings.db"]
logger = RUNNING["logger"] = subprocess.Popen(
    command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
)
logger.stdout.readline()
gauge.start()
time.sleep(8)  # A dry spell, in which a rain gauge has nothing to say.
for number in range(10):
    print(number, file=logger.stdin)
    logger.stdout.readline()
    time.sleep(0.2)
gauge.sync()
logger.kill()
told = gauge.sync(3).stderr.decode().strip() or [it["code"] for it in gauge.alerts()]

(ROOT / "copy.db").write_bytes(gauge.get("readings.db")[0])
arrived = sqlite3.connect(ROOT / "copy.db").execute("select count(*) from readings").fetchone()[0]
left = sorted(it.name for it in gauge.folder.iterdir())
verdict(
    arrived < 10 and "readings.db" not in left,
    f"{arrived} of 10 commits have arrived, the folder has {left}, and sync and the alerts say {told!r}",
)
