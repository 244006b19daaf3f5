"""`retract --keep-later` is never taken back: after `--undo`, a plain `retract` leaves the wrong readings readable by
name.

A table with wrong readings is put, and then put again with one more row, which goes as a change to it. The admin
retracts the first with `--keep-later`, sees that the later one has the same wrong readings, undoes that, and retracts
it again without the flag. A read by name still gives the wrong readings, with exit 0 and no warning.

Right: `--with-later`, which has taken the place of a retraction with no flag, hides both. --control leaves out the first
retraction and its undoing.
"""

# Play: 10 s, steady

from _client import put
from _mesh import *

mesh()
start("gauge")
table = "".join(f"{row},{os.urandom(8).hex()}\n" for row in csv(0, 2000).splitlines()).encode()
first = put("table.csv", table)
put("table.csv", table + csv(2000, 1).encode())
if FAULT:
    bm("ada", "retract", "--keep-later", first)
    bm("ada", "retract", "--undo", first)
retract = bm("ada", "retract", "--with-later", first)
read = bm("ada", "get", "gauge/table.csv", check=False)
verdict(
    table in read.stdout,
    f"retract warned {retract.stderr.decode()[:90]!r}; get exits {read.returncode} with {len(read.stdout)} bytes, and says {read.stderr.decode()[:120]!r}",
)
