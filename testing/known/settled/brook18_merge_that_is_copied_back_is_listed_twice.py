"""A script runs `cat year.csv today.csv > year.new; cp year.new year.csv; rm year.new today.csv`, with a look after each step.

Right: `rows` has each row once, and the files are as the logger wrote them. With --control year.new is renamed.
"""

# Play: 15 s, steady

from _known import *
from _table import broken_promises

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
files, run = mesh.files()
verdict(*broken_promises(mesh.ada.may("rows", "gauge/*"), files, run.err, 200))
