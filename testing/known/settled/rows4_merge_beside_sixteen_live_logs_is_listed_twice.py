"""A daily file that is merged into a longer one stays listed beside it, in silence, if sixteen other logs get a row
before the next look.

A station has 16 instruments, each with a log. Its script appends today.csv to year.csv and deletes it. The gateway
looks for the rows only in the 16 files that changed last. 3246982c does the same: this is beside gate15, and needs
no restart or large folder.

It breaks P58 and READING.md ("Only `year.csv`"). Right: each row once, or a warning. --control has 15 instruments.
"""

# Play: 20 s, race

import time

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict


def instruments(minute):
    for number in range(16 if FAULT else 15):
        gauge.add(f"probe{number}.csv", csv(10_000 * (number + 1) + minute, 1))


mesh()
gauge = Station(interval="5s").start()
gauge.add("year.csv", HEADER + csv(0, 300))
gauge.add("today.csv", HEADER + csv(300, 288))
instruments(0)
gauge.sync()
gauge.add("year.csv", csv(300, 288))
(gauge / "today.csv").unlink()
time.sleep(0.05)
instruments(1)
gauge.sync()
gauge.sync()
files, code, warnings = gauge.mirror()
rows = [row for data in files.values() for row in data.splitlines() if row[:1].isdigit()]
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows twice; exit {code}, {len(warnings)} warnings")
