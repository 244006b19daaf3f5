"""Once a log with a Russian, Greek or Chinese header is begun again, S3 refuses it for good, in a healthy mesh.

`Время;Уровень 1` has no Latin letter before its digit, so the header counts as a row that the two files share. Each
month's file is then said to "have rows" of the next, `get` warns, and S3 answers 409 until an admin settles each one.
With --whole each file is written in one go, and the first then leaves the listing with no warning at all.

It breaks P20 and P60. Right: both files are listed and served with no doubt. With --control the header is in English.
"""

# Play: 10 s, race

import sys

from _gate import Station
from _mesh import FAULT, csv, mesh, s3_get, serve_s3, verdict

header = "Время,Запись,Уровень 1,Температура,Батарея\n" if FAULT else "Time,Record,Level 1,Temperature,Battery\n"
mesh()
gauge = Station("gauge", *["--watch-logs", "level.csv"] * ("--whole" in sys.argv)).start()
s3 = serve_s3()
rows = []
for first in 1000, 10_000:
    table = csv(first, 300).splitlines(keepends=True)
    cut = 300 if "--whole" in sys.argv else 100
    (gauge / "level.csv").write_bytes((header + "".join(table[:cut])).encode())
    gauge.sync(1.5)
    gauge.add("level.csv", "".join(table[cut:]))
    gauge.sync()
    rows += table
files, code, warnings = gauge.mirror()
missing = len(set(rows) - {line for data in files.values() for line in data.decode().splitlines(keepends=True)})
refused = {name: answer for name in files if isinstance(answer := s3_get(s3, f"gauge/{name}"), int)}
verdict(
    missing or refused,
    f"{missing} of {len(rows)} rows are in none of {sorted(files)}; S3 refuses {refused}; exit {code}, {len(warnings)} warnings",
)
