"""Release 3246982c saves a database that gains rows, and one that is emptied, and is upgraded. It gave both the same labels.

Right: listings warn only of the one that was emptied, and of the other once that loses a few rows. `settle` ends a warning for good.
"""

# Play: 20 s, race

import sqlite3

from _known import *

mesh = Mesh(program=old("3246982c"))


def log(names, days):
    mesh.gauge.watch(mesh.logger)
    for day in days:
        for name in names:
            database = sqlite3.connect(mesh.logger / name)
            database.execute("create table if not exists readings(time, level)")
            name == "emptied.db" and database.execute("delete from readings")
            day == 7 and database.execute("delete from readings where time < 1010")
            database.executemany("insert into readings values(?, ?)", [(day * 1000 + n, n / 7) for n in range(500)])
            database.commit()
            database.close()
        mesh.gauge.settle(1.5)
    mesh.gauge.stop()


def warned_of():
    warnings = mesh.ada("ls", "--names", "gauge/").err
    return [name for name in ("emptied.db", "new.db", "readings.db") if f"gauge/{name}" in warnings]


log(["readings.db", "emptied.db"], [1, 2, 3])
for node in mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
log(["readings.db", "new.db"], [4, 5])
before = warned_of()
mesh.ada("settle", "*/emptied.db")
log(["emptied.db", "readings.db", "new.db"], [6])
settled = warned_of()
log(["readings.db"], [7])
said = [before, settled, warned_of()]
verdict(said != [["emptied.db"], [], ["readings.db"]], f"in turn, it warns of {said}")
