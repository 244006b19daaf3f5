"""A script runs `cat year.csv today.csv > year.new; cp year.new year.csv; rm year.new today.csv`, with a look after each step.
`rows` has each row once, but the listed files have them twice, so a pattern doubles them (P58).

Right: each row is listed once. With --control year.new is renamed.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
today, year, new = (mesh.logger / it for it in ("today.csv", "year.csv", "year.new"))
for first in 0, 50:
    append(year, rows(first, first + 49))
    append(today, rows(first + 100, first + 149))
    mesh.gauge.settle()
new.write_bytes(year.read_bytes() + today.read_bytes())
mesh.gauge.settle()
shutil.copy(new, year) if FAULT else new.rename(year)
mesh.gauge.settle()
new.unlink(missing_ok=True)
today.unlink()
mesh.gauge.settle(2)
mesh.gauge.settle()
tally, names, run = mesh.tally()
assert len(tally) == 200, said(run)
verdict(tally.total() != 200, f"{names} have {tally.total()} rows for 200; get -r: {said(run)}")
