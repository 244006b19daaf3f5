"""`remove` retires the last laptop that can open some replicated data, with no warning. Only the recovery phrase opens
it then.

Ben leaves, and removes his own laptop, which makes no generation. Ada's laptop only ever syncs, so it makes none
either, and the gateway seals straight to her. `put --wait` confirms each file, and she reads them. She then gets a new
laptop: she admits it, syncs both, and removes the old one with `--not-stolen`, which needs no `--force`. No member can
read those files any more, even with `run` left going, and the rewrap never reaches 0. Nothing was stolen or lost.

That breaks P94 ("all stays readable to every analyst, new ones too") and P92 (the rewrap "reaches 0 to rewrap while any
laptop runs"). The handbook calls the rewrap "urgent only for a stolen laptop". It would be right for the new laptop to
read the files, or for `remove` to refuse. With --control Ada removes Ben, which makes a generation.
"""

# Play: 30 s, race

from _keys import *

ada, archives = mesh()
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
gauge = enrol(ada, "gateway", [Node("gauge")])
ben("sync")
(ben if FAULT else ada)("remove", "ben", "--not-stolen", "--yes")
for day in range(3):
    ada("sync"), gauge("sync")
    gauge.put(f"day-{day}.csv", b"1.42", "--wait")
    assert ada("get", f"gauge/day-{day}.csv").out == b"1.42"

new = enrol(ada, "analyst", [Node("ada-new")], "--admin")
ada("sync"), new("sync"), ada("sync")
removal = new("remove", "ada", "--not-stolen", "--keep-deeds", "--yes", ok=False)
if removal.rc:
    verdict(False, f"remove refused: {removal.err[-200:]}")
new("keep", "--admitted-by", "ada", "--yes")
new.start()
within(20, lambda: left_to_do(archives)[0] == 0)
reads = [new("get", f"gauge/day-{day}.csv", ok=False) for day in range(3)]
verdict(
    any(it.rc for it in reads),
    f"on the only laptop, reads of three confirmed files exit {[it.rc for it in reads]}, "
    f"with {left_to_do(archives[:1])[0]} capsules left to rewrap",
)
