"""Once `rows -o FOLDER/` has met a gzipped log that was half there, every later run exits 3, though the folder has every row.

The station is noted as short, and that note is dropped only when all its months are written again. A file that has only
grown never has that done. The message points to `rows` with no -o, which exits 0 and says nothing.

It breaks P108 and Q18. Right: exit 0 once the folder is whole. With --control the first run comes after the whole file.
"""

# Play: 15 s, steady

import datetime
import gzip

import pyarrow.parquet

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, until, verdict


def packed(header, hours):
    start = datetime.datetime(2026, 11, 1)
    return gzip.compress((header + "".join(f"{start + datetime.timedelta(hours=it)},{it}\n" for it in hours)).encode())


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log, folder = mesh.admin, mesh.folder() / "level.csv.gz", mesh.root / "level"
    update = "rows", "*/level*", "-o", f"{folder}/"

    def add(data):
        with open(log, "ab") as file:
            file.write(data)
        sizes = lambda: [it["size"] for it in admin.lines("ls", "--names", "gauge/", check=False)]
        until(lambda: gauge.call("sync", check=False) and sizes() == [log.stat().st_size], "the log does not arrive")

    gauge.start("--watch", log.parent, "--watch-gather-for", "0s", "--watch-finished-after", "1s")
    more = packed("", range(100, 2000))
    add(packed("time,number\n", range(100)))
    add(more[:4000])
    if FAULT:
        admin.call(*update, check=False)
    add(more[4000:])
    admin.call(*update, check=False)

    run = admin.call(*update, check=False)
    setup(admin.call("rows", "*/level*", check=False).returncode == 0, "the table itself is not whole")
    count = pyarrow.parquet.read_table(folder).num_rows
    verdict((run.returncode, count) == (0, 2000), f"the folder has {count} of 2000 rows, and a run gives {said(run)}")
