"""An SQLite database's commits are never saved: one with the default rollback journal whose logger does not pause, and
one in WAL mode that is moved out of the folder with its last commits in the -wal file. That breaks "its last commit
arrives in the end".

Right: a snapshot arrives within `watch-finished-after`, and a database that leaves is saved as it last was.
"""

# Play: 60 s, race, rollback_journal

import sqlite3

from _known import *


def begin(mode, megabytes=20):
    mesh = Mesh()
    db = sqlite3.connect(mesh.logger / "log.db", isolation_level=None, check_same_thread=False)
    db.executescript(
        f"pragma journal_mode={mode}; create table bulk(x); create table log(n);"
        + "insert into bulk values (randomblob(1000000));" * megabytes
        + "pragma wal_checkpoint(truncate)"
    )
    return mesh, db


def commits(mesh):
    (mesh.root / "copy.db").unlink(missing_ok=True)
    run = mesh.ada("get", "gauge/log.db", "-o", mesh.root / "copy.db")
    return sqlite3.connect(mesh.root / "copy.db").execute("select count(*) from log").fetchone()[0], run


def rollback_journal():
    mesh, db = begin("delete", 60)
    mesh.gauge.watch(mesh.logger, "--watch-finished-after", "5s")
    mesh.gauge.settle(3)
    made = []
    db.execute("pragma synchronous=off")
    background(
        lambda: [
            (made.append(db.execute("insert into log values (1)")), time.sleep(0.005 if FAULT else 2))
            for _ in iter(lambda: mesh.gauge.p.poll() is None, False)
        ]
    )
    time.sleep(45)
    mesh.gauge.may("sync", "--timeout", "60s")
    count, _ = commits(mesh)
    return (
        count < len(made) / 4,
        f"after nine times watch-finished-after, {count} of {len(made)} commits have arrived; alerts {mesh.gauge.alerts()}",
    )


def wal_moved_out():
    mesh, db = begin("wal")
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(3)
    for _ in range(20):
        db.execute("insert into log values (1)")
        time.sleep(0.5)
    mesh.gauge.settle(3)
    FAULT or (db.close(), mesh.gauge.settle(3))
    for file in list(mesh.logger.iterdir()):
        file.rename(mesh.root / file.name)
    sync = mesh.gauge.settle(10)
    count, read = commits(mesh)
    return (
        count < 20 and is_silent(read) and not mesh.gauge.alerts(),
        f"{count} of 20 commits have arrived; sync says {sync.err!r}, get {read.err!r}; alerts {mesh.gauge.alerts()}",
    )


play(rollback_journal, wal_moved_out)
