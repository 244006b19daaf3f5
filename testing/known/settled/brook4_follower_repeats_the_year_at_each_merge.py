"""`tail --follow` printed the whole year again at each `cat year.csv today.csv > year.new; mv year.new year.csv`.

It takes one look between the `cat` and the `mv`. Right: each row once. With --control the new file is year.tmp, which is ignored.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
mesh.ada.start()
mesh.gauge.watch(mesh.logger)
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
today, year, new = (mesh.logger / it for it in ("today.csv", "year.csv", "year.new" if FAULT else "year.tmp"))
for first in 0, 50:
    append(year, rows(first, first + 49))
    append(today, rows(first + 100, first + 149))
    mesh.gauge.settle()
until(lambda: len(lines) == 200, "the logs are not printed")
new.write_bytes(year.read_bytes() + today.read_bytes())
mesh.gauge.settle()
new.rename(year)
today.unlink()
mesh.gauge.settle(2)
append(mesh.logger / "last.csv", rows(900, 900))
until(
    lambda: mesh.gauge.settle() and any(it["name"] == "gauge/last.csv" for it in lines), "the last row is not printed"
)
assert set(mesh.tally()[0].values()) == {1}, "the listing has rows twice"
verdict(len(lines) > 201, f"201 rows were printed as {len(lines)} lines")
