"""A day's table is listed twice, in silence, if it is merged while it waits for its turn behind a large file.

A recording is being packed. The logger's table of 300 kB is read out into today.csv. Several looks later a script appends that
to year.csv, and deletes it. The gateway then saves both: year.csv, and today.csv from the handle that it had kept open.

It breaks P58, Q224 and Q230. The cause is `find_merges` in frontends/src/watch/matching/merging.rs. It looks only for a file that
`has_parts_of_its_own` when it goes, but `Matcher::departed` goes on to save one that has none yet.
Right: each row once, or a warning. With --control there is no recording.
"""

# Play: 35 s, race

import random
import time

from _gate import Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge, day = Station().start(), csv(100, 8000)
gauge.add("year.csv", csv(0, 100))
gauge.sync()
if FAULT:
    samples = bytearray(random.randbytes(60_000_000))
    samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
    gauge.add("sound.raw", bytes(samples))
    time.sleep(3)
gauge.add("today.csv", day)
time.sleep(2)
gauge.add("year.csv", day)
(gauge / "today.csv").unlink()
time.sleep(5)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
gauge.sync(3)
gauge.sync(2)

files, code, warnings = gauge.mirror()
rows = [row for name, data in files.items() if name.endswith(".csv") for row in data.splitlines()]
twice = len(rows) - len(set(rows))
verdict(twice and not warnings, f"{twice} rows are twice in {sorted(files)}; exit {code}, warnings {warnings}")
