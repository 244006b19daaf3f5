"""A day's database in WAL mode is closed, copied to old.db and deleted, and the next day's is begun, all between two looks. A program
has the copy open, and has made one commit in it.

Right: each reading is listed once. With --control the program only reads the copy.
"""

# Play: 15 s, steady

import sqlite3

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
live, old = mesh.logger / "day.db", mesh.logger / "old.db"


def begin(first):
    database = sqlite3.connect(live)
    database.execute("pragma journal_mode=wal")
    database.execute("create table readings(row)")
    with database:
        database.executemany("insert into readings values (?)", [(it,) for it in rows(first, first + 199).splitlines()])
    return database


begin(0).close()
mesh.gauge.settle(1.5)
mesh.gauge.p.send_signal(signal.SIGSTOP)
shutil.copy2(live, old)
live.unlink()
other = sqlite3.connect(old)
other.execute("pragma user_version=2" if FAULT else "select count(*) from readings").fetchall()
today = begin(1000)
mesh.gauge.p.send_signal(signal.SIGCONT)
mesh.gauge.settle(2)
files, run = mesh.files()
holders = sorted(name for name, data in files.items() if rows(7, 7).strip() in data)
assert "gauge/old.db" in holders, "the copy is not saved"
verdict(len(holders) > 1 and is_silent(run), f"the first day is in {holders}; {said(run)}")
