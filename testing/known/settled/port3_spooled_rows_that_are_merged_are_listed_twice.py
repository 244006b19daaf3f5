"""Files of one row that are appended to a log and deleted stay listed beside it, so each row is there twice, in silence.

A logger drops each reading into spool/ as a file. A script runs `cat spool/* >> year.csv; rm spool/*`. Every reading of
the station is then counted twice for good, by `get -r`, `du`, Python and S3 alike. With --sensors each file has five
rows, one for each sensor, which all have the same time.

It breaks P58, Q224 and Q230 ("A file that is appended to another and then deleted is listed only as part of that other").
The cause is `find_merges` in frontends/src/watch/matching/merging.rs, which looks only for files whose rows are
`is_a_series`. That needs rows of two times (`Landmarks::of_rows`), although one dated row is just as telling.
Right: each row once, or a warning. With --control each file has rows of two times.
"""

# Play: 10 s, steady

import sys

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict


def reading(number):
    if FAULT and "--sensors" in sys.argv:
        return "".join(f"{csv(number, 1)[:19]},{sensor},{number},9.1,12.6\n" for sensor in range(5))
    return csv(number, 1 if FAULT else 2)


mesh()
gauge = Station().start()
gauge.add("year.csv", csv(0, 100))
for number in range(100, 124, 2):
    gauge.add(f"spool/{number}.csv", reading(number))
gauge.sync()
spooled = sorted((gauge / "spool").iterdir())
gauge.add("year.csv", b"".join(path.read_bytes() for path in spooled))
for path in spooled:
    path.unlink()
gauge.sync()
gauge.sync()

files, code, warnings = gauge.mirror()
rows = b"".join(files.values()).splitlines()
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows are twice in {len(files)} files; exit {code}, warnings {warnings}")
