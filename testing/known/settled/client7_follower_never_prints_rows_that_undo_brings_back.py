"""Rows that were retracted by mistake and brought back with `retract --undo` are never printed by a follower.

The follower was off, or behind, when they arrived. It passes them while they are retracted, with no word, and its
bookmark keeps no note of them. After `--undo`, `get` has them, and the follower's database lacks them for good, with no
warning. (Suspect rows do come once an admin has vouched for them.)

It breaks P44 (a retracted object comes back with `--undo`) and READING.md (a follower prints each row, and misses
none). Right: they are printed after the undo, or a warning says that rows are missing. With --control the undo comes
first.
"""

# Play: 35 s, race

from _client import Follower, put
from _mesh import FAULT, bm, csv, mesh, verdict, within

mesh()
put("01.csv", csv(0, 5).encode())
first = Follower("gauge/", "--all")
assert within(20, lambda: len(first.rows()) == 5)
first.stop()
mistaken = put("02.csv", csv(5, 5).encode())
put("03.csv", csv(10, 5).encode())
bm("ada", "retract", mistaken)
if not FAULT:
    bm("ada", "retract", "--undo", mistaken)
second = Follower("gauge/")
assert within(20, lambda: len(second.rows()) >= 5)
if FAULT:
    bm("ada", "retract", "--undo", mistaken)
assert bm("ada", "get", "gauge/02.csv").stdout.decode() == csv(5, 5)
put("04.csv", csv(15, 5).encode())
within(25, lambda: len(second.rows()) == 15)
second.stop()
third = Follower("gauge/").stop(after=4)
printed, said = set(first.rows() + second.rows() + third.rows()), second.warnings + third.warnings
verdict(
    len(printed) < 20 and not said, f"{len(printed)} of the 20 rows that `get` reads were printed, and it said {said}"
)
