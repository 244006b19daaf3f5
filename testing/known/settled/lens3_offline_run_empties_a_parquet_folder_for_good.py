"""One `rows -o FOLDER/ --stale` with no link deletes all of a station's months, and no later run writes them again.

The laptop has heard of ten new rows (here by `ls`), and then loses its link. The run cannot fetch the log, deletes the
station's Parquet files, and records that they were made from the whole log. Back online, each run changes nothing, or
only the newest month. It exits 0 with --stale and 3 without, and points to `rows` with no -o, which finds nothing wrong.

It breaks Q18 (the folder is kept current), P170 and B14. Right: once the link is back, a run gives a folder with every
row. With --control the link stays up.
"""

# Play: 15 s, steady

import datetime

import pyarrow.parquet

from ..links import Link
from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict


def rows(hours):
    return "".join(f"{datetime.datetime(2026, 10, 1) + datetime.timedelta(hours=it)},{it}\n" for it in hours)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    laptop, log, folder = mesh.admin, mesh.folder() / "level.csv", mesh.root / "level"
    link = Link().guard(laptop)

    def add(hours):
        with open(log, "a") as file:
            file.write(rows(hours))
        gauge.call("sync")

    def update(*flags):
        return laptop.call("rows", "*/level*", "-o", f"{folder}/", *flags, check=False)

    def kept():
        return sum(pyarrow.parquet.read_table(it).num_rows for it in folder.glob("*/*.parquet"))

    log.write_text("time,number\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    add(range(1500))
    setup(update().returncode == 0 and kept() == 1500, "the folder is not written")
    add(range(1500, 1510))
    laptop.call("ls")

    if FAULT:
        link.cut()
    update("--stale")
    offline = kept()
    link.up = True

    update("--stale")
    update()
    add(range(1510, 1520))
    run = update()
    verdict(
        kept() == 1520,
        f"the folder had 1500 rows, {offline} after the run with no link, and {kept()} of 1520 after three runs online: {said(run)}",
    )
