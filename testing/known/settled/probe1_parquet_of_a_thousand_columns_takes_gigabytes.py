"""`rows -o FILE.parquet` takes memory without bound once the table has about a thousand columns.

Here 420 loggers each name their three columns after their own sensors, and have three days of rows: 4 MB in all. The Parquet file
takes about 1 GB of memory, which grows by 7 kB for each further row, and is 128 MB long. One instrument with 1,260 columns, such
as a fibre that measures a river's temperature at each metre, does the same (--one-instrument). That breaks P111 and Q21.

The writer ends a group of rows when Parquet's `memory_size` passes 48 MiB. That counts each column's empty dictionary, so with
enough columns every batch of a few hundred rows is a group, and the writer keeps each group's notes on each column until the end.

Right: it stays within 512 MiB, as it does with half as many columns and more rows (--control), or it refuses and says why.
"""

# Play: 20 s, steady

import datetime
import os
import subprocess
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, setup, verdict  # noqa: E402

if "--one-instrument" in sys.argv:
    FILES, COLUMNS, ROWS = 1, 1260 if FAULT else 630, 18_000
else:
    FILES, COLUMNS, ROWS = (420, 3, 300) if FAULT else (210, 3, 900)


def log(number):
    lines = [",".join(["time", *(f"s{number}_{column}" for column in range(COLUMNS))])]
    for row in range(ROWS):
        time = datetime.datetime(2026, 5, 1) + datetime.timedelta(minutes=15 * row)
        lines.append(",".join([str(time), *(str((row * 7 + column + number) % 997 / 10) for column in range(COLUMNS))]))
    return "\n".join(lines) + "\n"


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    logs, out = mesh.folder("logs"), mesh.root / "all.parquet"
    for number in range(FILES):
        (logs / f"{number}.csv").write_text(log(number))
    gauge.call("put", "--wait", logs)

    query = mesh.admin.spawn("rows", "gauge/logs/*", "-o", out, stderr=subprocess.PIPE)
    errors = query.stderr.read()
    _, status, usage = os.wait4(query.pid, 0)
    setup(status == 0 or b"columns" in errors, f"rows fails: {errors[-300:]}")
    peak_mib, size = usage.ru_maxrss >> 10, out.stat().st_size if out.exists() else 0
    print(f"{FILES * ROWS} rows of {FILES * COLUMNS} columns took {peak_mib} MiB, and make {size} bytes")
    verdict(peak_mib <= 512, f"{FILES * ROWS} rows took {peak_mib} MiB")
