"""`tail --follow` prints every row again, in silence, for `cat a.csv b.csv | gzip > both.csv.gz`, if the rows have no dates.

That breaks Q194. The cause is `Heads::repeats_in` in cli/src/commands/tail/packed.rs, where a stretch that is not the whole text counts
as a repeat only if it has a date, even if such stretches together are the whole text.
Right: each row comes once, or there is a warning. With --control the backup is of one log.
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
lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
until(lambda: mesh.gauge.settle() and len(lines) == 400, "the logs are not printed")
(mesh.logger / "both.csv.gz").write_bytes(gzip.compress(b"".join(logs[: 1 + FAULT])))
mesh.gauge.settle(3)
append(mesh.logger / "last.csv", rows(900, 900))
until(lambda: mesh.gauge.settle() and lines[-1]["name"] == "gauge/last.csv", "the last row is not printed")
verdict(len(lines) > 401, f"401 rows were printed as {len(lines)} lines")
