"""After `cat year.csv today.csv > year.new; cp year.new year.csv; rm year.new today.csv`, with a look after each step, every row is
listed twice, in silence. The deleted year.new stays beside year.csv, which has the very same bytes.

It breaks Q224, and WATCHING.md's "if any other file is deleted beside its copy, reads warn of that". By the code, the cause is
`Cursor::may_be_a_copy_of` in frontends/src/watch/matching/following.rs. A log that grew, and is older than the other file, is never
its copy, and is then not even called a twin. Right: each row once, or a warning. With --control year.new is renamed.
"""

# Play: 15 s, steady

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
counts, names, run = mesh.tally()
assert len(counts) == 200, "rows are missing"
twice = sum(count > 1 for count in counts.values())
verdict(twice and is_silent(run), f"{twice} rows are twice in {names}; {said(run)}")
