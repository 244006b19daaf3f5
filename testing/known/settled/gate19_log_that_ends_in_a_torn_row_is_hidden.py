"""A log whose last row was torn after its year is hidden by the next log of its name, which shares no row with it.

The logger dies in mid-row, so level.csv ends with "2026". That is saved once the file is finished. While the gateway is
off, the logger begins the file again. The gateway hashes each line by only as many words as the old last line had,
which is one. So any two rows of that year pass for the old log's last rows, and the new log, being about as long, for
its next version.

It breaks "hides the older only if that is the start of the newer". Right: both stay listed. --control has no torn row.
"""

# Play: 15 s, race

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge, rows = Station("gauge", "--watch-finished-after", "2s").start(), [csv(0, 100), csv(100, 100), csv(1000, 180)]
gauge.add("level.csv", HEADER + rows[0])
gauge.sync()
gauge.add("level.csv", rows[1] + "2026" * FAULT)
gauge.sync(4)
gauge.stop()
(gauge / "level.csv").unlink()
gauge.add("level.csv", HEADER + rows[2])
gauge.start().sync()
files, code, warnings = gauge.mirror()
have = {line for data in files.values() for line in data.decode().splitlines()}
missing = sum(row not in have for row in "".join(rows).splitlines())
verdict(
    missing,
    f"get -r exits {code} with {len(warnings)} warnings, gives {sorted(files)}, and lacks {missing} of 380 announced rows",
)
