"""A logger that keeps no journal pauses in the middle of a commit whose pages have spilled. That state is saved, and read with no warning (P59).

Right: what is read is the database at some commit.
"""

# Play: 15 s, steady

import sqlite3
import time

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    database = sqlite3.connect(logger / "log.db", isolation_level=None)
    database.executescript(
        "pragma journal_mode=off; pragma cache_size=5; create table readings(version, bulk);"
        + "insert into readings values (1, randomblob(3000));" * 200
    )
    database.execute("begin")
    database.execute("update readings set version = 2" + " where rowid <= 100" * FAULT)
    if not FAULT:
        database.execute("commit")
    # The logger dies, and so lets go of its lock.
    (logger / "copy").write_bytes((logger / "log.db").read_bytes())
    (logger / "copy").rename(logger / "log.db")
    time.sleep(1)
    gauge.start("--watch", logger, "--watch-interval", "1s")
    until(lambda: gauge.call("sync", check=False) and mesh.read("gauge/log.db").stdout, "nothing is saved")
    (copy := mesh.root / "copy.db").write_bytes((read := mesh.read("gauge/log.db")).stdout)
    versions = sqlite3.connect(copy).execute("select version, count(*) from readings group by 1").fetchall()
    verdict(len(versions) == 1 or read.stderr, f"half of a commit is read in silence: {versions}")
