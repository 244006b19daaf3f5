"""After a restart, a database that was renamed without its hot `-journal` reads with half of a transaction that was
never committed.

Its logger died in an update of 1,000 rows, and the database was put aside. The gateway rightly went on giving the
last commit. Its next start saves the torn file as the latest version. The journal is still in the folder, and is
never saved. There is no alert or warning. That breaks B14, P64 and "saved as a snapshot at a commit" (WATCHING.md).
It is loss3 with a rollback journal.

Right: no row is changed, as with no restart (--control), or there is an alert.
"""

# Play: 20 s, race

import sqlite3

from _known import *


def changed_rows():
    read, copy = mesh.ada("get", "gauge/april.db"), Path(tempfile.mkdtemp(dir=mesh.root)) / "copy.db"
    copy.write_bytes(read.out)
    return sqlite3.connect(copy).execute("select sum(x) from r").fetchone()[0], read


def log(script, ending):
    sp.run(
        [
            sys.executable,
            "-c",
            f"import os, sqlite3; db = sqlite3.connect({str(file)!r}); db.executescript({script!r}); {ending}",
        ],
        check=True,
    )


mesh = Mesh()
gauge, file = mesh.gauge, mesh.logger / "readings.db"
log("begin; create table r(x, y);" + "insert into r values(0, randomblob(500));" * 1000 + "commit", "db.close()")
gauge.watch(mesh.logger)
gauge.settle(2)
log("pragma cache_size=10; begin; update r set x = 1", "os._exit(0)")
time.sleep(1.5)
file.rename(mesh.logger / "april.db")
gauge.settle(2)
assert changed_rows()[0] == 0
FAULT and gauge.watch(mesh.logger)
sync = time.sleep(2) or gauge.may("sync", "--timeout", "30s")
count, read = changed_rows()
verdict(
    count and not gauge.alerts(),
    f"{count} of 1000 rows have the uncommitted value; sync exits {sync.rc}; alerts {gauge.alerts()}; listed: {sorted(mesh.files()[0])}; get: {said(read)}",
)
