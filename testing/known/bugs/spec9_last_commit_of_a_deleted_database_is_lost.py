"""A logger changes a row of its database and commits. The database is deleted before the next look. The gateway still has the file open,
but cannot tell it from one that was left in mid-commit, so it keeps the last snapshot and raises an alert (P58).

Right: the commit is saved. With --control the database stays.
"""

# Play: 15 s, race

import sqlite3

from _known import *

mesh = Mesh()
db = sqlite3.connect(file := mesh.logger / "log.db")
with db:
    db.execute("create table readings(n, level, note)")
    db.executemany("insert into readings values (?, 7, ?)", ((n, os.urandom(40)) for n in range(2000)))
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle(3)
mesh.gauge.send(signal.SIGSTOP)
with db:
    db.execute("update readings set level = 8 where n = 0")
db.close()
FAULT and file.unlink()
mesh.gauge.send(signal.SIGCONT)
time.sleep(3)
sync, levels = mesh.gauge.may("sync", "--timeout", "60s"), set()
for data in mesh.files()[0].values():
    (mesh.root / "copy.db").write_bytes(data)
    levels |= {it for (it,) in sqlite3.connect(mesh.root / "copy.db").execute("select level from readings")}
assert levels, "nothing was saved"
verdict(8 not in levels, f"the files have the levels {levels}; sync: {said(sync)}")
