"""With logrotate's `delaycompress`, each dry day of undated rows is listed twice, and S3 refuses the extra copies.

A rain gauge's rows have only the time of day. At midnight, rain.csv.1 is packed and becomes rain.csv.2.gz, and
rain.csv is renamed to rain.csv.1. 3246982c lists each day once, with no warning.

It breaks READING.md ("each row once"; "Compresses `level.csv.1`: still `level.csv.1`") and P58. Right: each row
once. With --control each day has other readings.
"""

# Play: 20 s, race

import gzip

from _gate import Station
from _mesh import FAULT, mesh, s3_get, serve_s3, verdict

mesh()
gauge = Station().start()
for day in range(4):
    for hours in (range(12), range(12, 24)):
        gauge.add(
            "rain.csv",
            "".join(
                f"{hour:02}:{minute:02}:00,0.{0 if FAULT else day}\n" for hour in hours for minute in range(0, 60, 5)
            ),
        )
        gauge.sync(0.5)
    for number in range(day, 1, -1):
        (gauge / f"rain.csv.{number}.gz").rename(gauge / f"rain.csv.{number + 1}.gz")
    if day:
        (gauge / "rain.csv.2.gz").write_bytes(gzip.compress((gauge / "rain.csv.1").read_bytes()))
        (gauge / "rain.csv.1").unlink()
    (gauge / "rain.csv").rename(gauge / "rain.csv.1")
    gauge.sync(1.5)
files, code, warnings = gauge.mirror()
rows = sum(len((gzip.decompress(data) if name.endswith(".gz") else data).splitlines()) for name, data in files.items())
s3 = serve_s3()
refused = [name for name in files if isinstance(s3_get(s3, f"gauge/{name}"), int)]
verdict(
    rows != 1152,
    f"{rows} rows for 1152, in {sorted(files)}; exit {code}, {len(warnings)} warnings; S3 refuses {len(refused)}",
)
