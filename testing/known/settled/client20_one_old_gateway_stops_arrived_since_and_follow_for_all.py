"""A doubt about one removed gateway stops `--arrived-since` and a new `tail --follow` for every station.

One admin removes a gateway, a second sets its cut-off, and the second's laptop is later retired without `--keep-deeds`.
`get -r '*/'` still writes the other stations' files. But with `--arrived-since` it writes none, and `tail --follow
'*/'` ends at once. Both say only "admins disagree on what is trusted of it": no station is named, no cure, and
`--stale` does not help.

It breaks P35 (a doubt about one station never stops a read of another), P41, and READING.md (`get -r` still writes the
others). Right: the healthy station's file is written, and its rows are printed. With --control the removal has
`--keep-deeds`.
"""

# Play: 10 s, race

from _client import Follower, put
from _mesh import FAULT, ROOT, bm, enrol, mesh, verdict, within

mesh(("gauge", "weir"))
enrol("analyst", ["ben"], "--admin")
for laptop in ("ada", "ben", "ada", "ben"):
    bm(laptop, "sync")
ids = [put(f"0{day}.csv", b"%d\n" % day) for day in (1, 2, 3)]
put("level.csv", b"1.42\n", "weir")
bm("ada", "remove", "gauge", "--yes")
bm("ben", "sync")
bm("ben", "remove", "gauge", "--yes", "--trust-through", ids[1])
bm("ada", "sync")
bm("ada", "remove", "ben", "--yes", "--not-stolen", *([] if FAULT else ["--keep-deeds"]))
bm("ada", "get", "-r", "*/", "-o", ROOT / "all", check=False)
assert (ROOT / "all/weir/level.csv").exists()
run = bm("ada", "get", "-r", "*/", "-o", ROOT / "new", "--arrived-since", "1d", check=False)
is_written = (ROOT / "new/weir/level.csv").exists()
follower = Follower("*/")
within(15, lambda: "1.42" in follower.rows() or follower.process.poll() is not None)
is_printed = "1.42" in follower.stop().rows()
verdict(
    not (is_written and is_printed),
    f"weir's file written: {is_written}; followed: {is_printed}; it said {run.stderr.decode()[-120:]!r}",
)
