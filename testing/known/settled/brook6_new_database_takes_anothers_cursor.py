"""A database in WAL mode gets its first readings, and a second is made between the same two looks, whose own file has the bytes of
the first's empty snapshot. The script pauses the gateway for that moment, as a look every five seconds would.

Right: each reading is in one listed file. With --control the second database is made a look later.
"""

# Play: 15 s, steady

import sqlite3

from _known import *


def make(name):
    database = sqlite3.connect(mesh.logger / name)
    database.execute("pragma journal_mode=wal")
    return database


def insert(database, first):
    database.execute("create table if not exists readings(row)")
    with database:
        database.executemany("insert into readings values (?)", [(it,) for it in rows(first, first + 99).splitlines()])


mesh = Mesh()
mesh.gauge.watch(mesh.logger)
north = make("north.db")
mesh.gauge.settle(1.5)
if FAULT:
    mesh.gauge.p.send_signal(signal.SIGSTOP)
insert(north, 0)
if not FAULT:
    mesh.gauge.settle(1.5)
south = make("south.db")
insert(south, 1000)
mesh.gauge.p.send_signal(signal.SIGCONT)
mesh.gauge.settle(1.5)
insert(north, 100)
insert(south, 1100)
mesh.gauge.settle(1.5)
files, run = mesh.files()
assert rows(199, 199).strip() in files["gauge/north.db"], "the last readings are not saved"
verdict(len(files) > 2 and is_silent(run), f"two databases are listed as {sorted(files)}; {said(run)}")
