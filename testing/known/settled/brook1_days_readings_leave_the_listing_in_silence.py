"""Each day a script replaces a small table with that day's 24 hours of two sensors, so each day has the same sensors' names.

Right: each day is listed. With --control the table has no column that each day shares.
"""

# Play: 15 s, steady

import sqlite3

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
database = sqlite3.connect(mesh.logger / "day.db")
database.execute("create table readings(time, label, value)")
days = ["2026-06-01", "2026-06-02", "2026-06-03"]
for day in days:
    readings = [(f"{day} {hour:02}:00", sensor) for hour in range(24) for sensor in ("level", "temp")]
    with database:
        database.execute("delete from readings")
        for at, label in readings:
            database.execute("insert into readings values (?, ?, ?)", (at, label if FAULT else "", random.random()))
    mesh.gauge.settle(1.5)
files, run = mesh.files()
assert days[-1].encode() in files["gauge/day.db"], "the last day is not saved"
missing = [day for day in days if not any(day.encode() in data for data in files.values())]
verdict(missing, f"{missing} are in none of {sorted(files)}; {said(run)}")
