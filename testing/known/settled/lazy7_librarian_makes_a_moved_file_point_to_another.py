"""With a librarian, a read of a moved file's old name points to another file.

The logger moves `in/one.csv` to `done/last.csv`, and later moves `in/two.csv` there too. So the first is now
`done/last~KEY.csv`, and a read of `in/one.csv` says so. With a librarian it says "its logger has moved it to
gauge/done/last.csv", which has other rows.

That breaks READING's "with a librarian, every laptop gets the same answers" and "a read of the old name says where it
has gone". Right: the name that it gives has the file's rows. With --control the read is made with --from-batches.
"""

# Play: 15 s, race

import re

from _lazy import *
from _mesh import *

mesh()
laptop("bea")
start("gauge", *WATCH)
(LOGGER / "done").mkdir()
for number, name in enumerate(["one.csv", "two.csv"]):
    for first in 0, 10:
        append(f"in/{name}", csv(100 * number + first, 10))
        settle(0.3)
    os.rename(LOGGER / "in" / name, LOGGER / "done/last.csv")
    settle(0.3)
    put_many(f"other-{number}", 4500)
bm("ada", "librarian", "appoint", "ada")
bm("ada", "librarian", "update")

run = bm("bea", "get", "gauge/in/one.csv", *([] if FAULT else ["--from-batches"]), check=False)
moved_to = re.search(r"moved it to (\S+)", run.stderr.decode())
is_wrong = moved_to and bm("bea", "get", moved_to[1]).stdout.decode() != csv(0, 10) + csv(10, 10)
verdict(is_wrong, f"{said(run)}, which has {'other' if is_wrong else 'its'} rows")
