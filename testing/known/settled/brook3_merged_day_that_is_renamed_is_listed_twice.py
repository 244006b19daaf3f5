"""A day is renamed between its merge into the year's log and its deletion.

The script is `cat today.csv >> year.csv; mv today.csv done.csv; rm done.csv`, with a look after each step. With --chmod the day
is made read-only instead. Right: its rows are listed once. With --control the middle step is left out.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
today, year = mesh.logger / "today.csv", mesh.logger / "year.csv"
for first in 0, 50:
    append(year, rows(first, first + 49))
    append(today, rows(first + 100, first + 149))
    mesh.gauge.settle()
append(year, today.read_bytes())
mesh.gauge.settle()
if FAULT and "--chmod" in sys.argv:
    today.chmod(0o444)
elif FAULT:
    today = today.rename(mesh.logger / "done.csv")
mesh.gauge.settle()
today.unlink()
mesh.gauge.settle(2)
mesh.gauge.settle()
counts, names, run = mesh.tally()
assert len(counts) == 200, "rows are missing"
twice = sum(count > 1 for count in counts.values())
verdict(twice, f"{twice} rows are twice in {names}; {said(run)}")
