"""S3 now refuses every earlier month of a log that its logger empties while it has it open, if its header has two dated
lines.

The header says when the logger was launched and calibrated. The months share no row. Since the fix of gate18 the
gateway says that it does not know, and readers take the header's dated line for a shared first row. 3246982c lists
the months with no warning.

It breaks P20 and P50. Right: no warning, and S3 serves each month. With --control the header has no dates.
"""

# Play: 20 s, race

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, verdict

mesh()
gauge = Station().start()
with open(gauge / "level.csv", "a") as log:
    for month in range(4):
        log.truncate(0)
        log.write("Launched,2026-01-05 10:00:00\nCalibrated,2026-01-04 10:00:00\n" * FAULT + HEADER)
        for half in (0, 50):
            log.write(csv(100 * month + half, 50))
            log.flush()
            gauge.sync()
files, code, warnings = gauge.mirror()
s3 = serve_s3()
refused = [name for name in files if isinstance(s3_get(s3, f"gauge/{name}"), int)]
verdict(refused or warnings, f"{len(files)} files; exit {code}, {len(warnings)} warnings; S3 refuses {len(refused)}")
