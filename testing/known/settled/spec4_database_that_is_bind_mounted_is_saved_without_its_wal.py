"""A live SQLite database with a write-ahead log is linked into the watched folder. The alert says to "put that there
with `mount --bind`", and the operator does so. The `-wal` file then lies beside the database's other name, so the
gateway saves the main file alone as a snapshot. That lacks the commits since the last checkpoint, while `sync` exits 0
and says that nothing waits. After a checkpoint that a reader has held back, it is no state of the database at all:
`get` exits 0 with no warning, and SQLite calls the file malformed.

That breaks the rule of a snapshot at one commit and P59.

Right: `get` gives a sound database with every row, or `sync` or an alert says that the database is not saved. With
--control the database's folder is mounted, in place of the file.
"""

# Play: 10 s, race

import sqlite3

from _disk import *

lap, _ = mesh()
watched, home = f"{ROOT}/watched", f"{ROOT}/logger"
os.makedirs(watched + "/db")
os.mkdir(home)
logger = sqlite3.connect(home + "/readings.db", isolation_level=None)
logger.executescript(
    "pragma journal_mode=wal; create table readings(n integer primary key, sensor, level); create index by_sensor on readings(sensor, n)"
)


def write(count):
    for n in range(count):
        logger.execute("insert into readings(sensor, level) values (?, ?)", (n % 5, os.urandom(20).hex()))


if FAULT:
    open(watched + "/db/readings.db", "w").close()
    sp.run(["mount", "--bind", home + "/readings.db", watched + "/db/readings.db"], check=True)
else:
    sp.run(["mount", "--bind", home, watched + "/db"], check=True)
atexit.register(lambda: sp.run(["umount", "-l", watched + ("/db/readings.db" if FAULT else "/db")]))
(gauge,) = enrol(
    lap, "gateway", [Node("gauge", "--watch", watched, "--watch-interval", "300ms", "--watch-gather-for", "0s")]
)
gauge.start()

# A report is being drawn from the database while SQLite makes its usual checkpoint, at 1,000 pages.
write(700)
report = sqlite3.connect(home + "/readings.db").execute("select * from readings")
report.fetchone()
write(500)
report.close()
time.sleep(2)
sync = gauge("sync", "--json", ok=False)
said = json.loads(sync.out.splitlines()[-1])
alerts = gauge.j("status")[0]["alerts"]
read = lap("get", "gauge/db/readings.db", ok=False)
open(ROOT / "copy.db", "wb").write(read.out)
try:
    copy = sqlite3.connect(ROOT / "copy.db")
    found = (
        copy.execute("pragma integrity_check").fetchone()[0][:80],
        copy.execute("select count(*) from readings").fetchone()[0],
    )
except sqlite3.Error as error:
    found = str(error)
is_told = sync.rc or sync.err or alerts or read.rc or read.err or said.get("not_saved")
failed = found != ("ok", 1200) and not is_told
print(
    f"{'FAIL' if failed else 'ok'}: of 1200 rows, SQLite finds {found!r}; sync exits {sync.rc} and says {sync.err!r}, alerts {alerts}, get exits {read.rc} and says {read.err!r}"
)
sys.exit(int(bool(failed)))
