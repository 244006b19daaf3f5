"""When one file is merged, every equal file that is deleted with it leaves the listing too, with no warning.

Two rain gauges' daily files are equal on a dry day, and both are replicated. A nightly script appends north's to
north/year.csv, and then clears away the daily files. South's confirmed day is now in no listing, `get` calls it not found,
and `get -r` deletes its copy, "since another file has all its rows". Two files of 288 rows have become 288 rows.

It breaks P32, P33 and Q226 (a deleted file stays listed). The cause is `Scan::added_to` in
frontends/src/watch/matching/merging.rs, which gives one stretch of the longer log to every file that has gone and fits it.
Right: a stretch stands for one file only. If several fit, all stay listed, with the warning for twins.
With --control it has rained in the south.
"""

# Play: 12 s, steady

from _gate import Station
from _mesh import FAULT, ROOT, bm, mesh, verdict


def day(number, rain=0.0):
    return "".join(f"2027-01-{number:02} {n // 12:02}:{n % 12 * 5:02},{rain}\n" for n in range(288))


mesh()
gauge, out = Station().start(), ROOT / "mirror"
gauge.add("north/year.csv", day(3))
gauge.add("north/04.csv", day(4))
gauge.add("south/04.csv", day(4, 0.0 if FAULT else 0.2))
gauge.sync()
bm("ada", "get", "-r", "gauge/", "-o", out)

gauge.add("north/year.csv", day(4))
for path in list(gauge.folder.glob("*/04.csv")):
    path.unlink()
gauge.sync()
gauge.sync()

_, code, said = gauge.get("south/04.csv")
run = bm("ada", "get", "-r", "gauge/", "-o", out, check=False)
has_copy = (out / "gauge/south/04.csv").exists()
verdict(
    code == 1 or not has_copy,
    f"get exits {code}: {said!r}; the mirror has its copy: {has_copy}; get -r said {run.stdout + run.stderr}",
)
