"""`tail --follow` prints every row again for `cat a.csv b.csv | gzip > both.csv.gz`, if the rows have no dates. It only warns (P58).

Right: each row is printed once. With --control no backup is made.
"""

# Play: 20 s, race

import gzip

from _known import *

mesh = Mesh()
mesh.ada.start()
logs = [b"".join(b"%d,%d\n" % (n, n * n * 7919 % 997) for n in range(first, first + 200)) for first in (0, 1000)]
for name, log in zip("ab", logs, strict=True):
    append(mesh.logger / f"{name}.csv", log)
mesh.gauge.watch(mesh.logger)
out, err = mesh.root / "rows", mesh.root / "words"
spawn(mesh.ada.command("tail", "--follow", "--all", "gauge/"), stdout=out.open("wb"), stderr=err.open("wb"))
until(lambda: mesh.gauge.settle() and out.read_bytes().count(b"\n") == 400, "the logs are not printed")
FAULT and (mesh.logger / "both.csv.gz").write_bytes(gzip.compress(b"".join(logs)))
mesh.gauge.settle(3)
append(mesh.logger / "last.csv", rows(900, 900))
until(lambda: mesh.gauge.settle() and b"last.csv" in out.read_bytes(), "the last row is not printed")
again, said = out.read_bytes().count(b"both.csv.gz"), err.read_text()
verdict(again, f"{again} rows came again: {said!r}")
