"""`tail --follow` prints a file's early rows twice if it is moved in, out and in again, with a bulky part before each
move in.

It takes no fault and no restart. With --control the parts are small.
"""

# Play: 20 s, race

import os

from _client import QUICK, Follower, log, put
from _mesh import FAULT, LOGGER, csv, mesh, settle, start, verdict, within

mesh()
start("ada")
start("gauge", *QUICK)
follower, name, count = Follower("*/*.csv", "--all"), "a.raw", 2000 if FAULT else 2
log(name, csv(0, 3))
for step in 3, "b.csv", "c.raw", 3000, "d.csv":
    settle(0.6)
    if isinstance(step, int):
        log(name, "".join(f"{row},{os.urandom(40).hex()}\n" for row in csv(step, count).splitlines()))
    else:
        os.rename(LOGGER / name, LOGGER / step)
        name = step
settle()
put("end.csv", b"end\n")
assert within(30, lambda: len(set(follower.rows())) == 2 * count + 4)
rows = follower.stop().rows()
verdict(len(rows) > len(set(rows)), f"{len(rows) - len(set(rows))} rows were printed twice")
