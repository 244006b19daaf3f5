"""`tail` prints the bytes of small binary files as rows, and a follower does the same.

A logger leaves a compressed table of a few hours under a name that `level*.csv*` matches, as READING.md's pattern does.
Many such files are printed as Latin-1 rows full of control characters, some with no warning. A program that stores each row
stores them.

It breaks Q190 and READING.md's "A line that is not text is left out". The cause is `is_text` and `is_noise` in
cli/src/commands/tail/rows.rs. Only a line with a zero byte counts as noise, so a short file that has few zeros passes for
text. `Line::is_row` then lets through any line with no zero, whatever other control bytes it has.
Right: no row of such a file is printed. With --control the files are not compressed.
"""

# Play: 10 s, steady

import gzip
import json

from _gate import Station
from _mesh import FAULT, bm, csv, mesh, verdict

mesh()
gauge = Station().start()
for number in range(100):
    rows = csv(1000 * number, 48 + number).encode()
    gauge.add(f"level-{number}.csv{'.gz' * FAULT}", gzip.compress(rows, mtime=1_780_000_000) if FAULT else rows)
gauge.sync(2)
run = bm("ada", "tail", "--json", "gauge/level*.csv*", check=False)
false = [it for it in map(json.loads, run.stdout.splitlines()) if not it["row"].startswith("202")]
names = {it["name"] for it in false}
silent = [it for it in names if it.encode() not in run.stderr]
verdict(false, f"{len(false)} false rows of {len(names)} files, {len(silent)} with no warning; exit {run.returncode}")
