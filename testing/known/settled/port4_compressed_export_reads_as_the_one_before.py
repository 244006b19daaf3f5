"""`get export.csv.gz` gives yesterday's file with exit 0 and no warning, although `sync` has confirmed today's.

A nightly job runs `dump > export.csv; gzip -f export.csv`. On most nights no look falls between the two, so export.csv.gz
is saved, and analysts read that name. On a night when a look does see export.csv, the new export.csv.gz is taken for the
copy of a log, and is not saved. The old one is not taken off the name either. Today's rows are only under export.csv,
which the logger's folder does not have.

It breaks P60 and WATCHING.md ("A name always reads as the logger's present file"). The cause is `leave_out_compressed` and
`note_copy` in frontends/src/watch/matching/compressed.rs. A repeat saves no part, even if it has displaced a file that was
saved under its name. Right: the name reads as the new file, or the read fails or warns.
With --control no look sees export.csv on either night.
"""

# Play: 10 s, steady

import gzip

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict

mesh()
gauge = Station().start()
yesterday, today = ((HEADER + csv(first, 288)).encode() for first in (0, 288))
gauge.add("export.csv.gz", gzip.compress(yesterday))
gauge.sync()

if FAULT:
    gauge.add("export.csv", today)
    gauge.sync()
(gauge / "export.csv.gz").unlink()
gauge.add("export.csv.gz", gzip.compress(today))
(gauge / "export.csv").unlink(missing_ok=True)
gauge.sync()
gauge.sync()

data, code, said = gauge.get("export.csv.gz")
is_old = code == 0 and not said and gzip.decompress(data) != today
verdict(is_old, f"get exits {code}, says {said!r}, and gives the {'old' if is_old else 'new'} file; ls: {gauge.names()}")
