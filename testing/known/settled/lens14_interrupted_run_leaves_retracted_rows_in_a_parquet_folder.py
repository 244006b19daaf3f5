"""If `rows -o FOLDER/` is killed while it writes a bad upload's rows, those stay in the folder for good after it is retracted.

The months are written first, and what they were made from last. After the kill the folder has the bad row, and its notes
do not know the upload. An admin retracts that. The next run finds the same files as in its notes, changes nothing and exits 0.

It breaks P44, Q18 and B14. Right: after the retraction and a run that exits 0, the folder has what `rows` gives.
With --control the run is not killed.
"""

# Play: 15 s, race

import datetime
import subprocess

import pyarrow.parquet

from ..mesh import Mesh
from ..outcome import FAULT, race, said, verdict


def table(hours, level):
    start = datetime.datetime(2016, 1, 1)
    return ("time,Level\n" + "".join(f"{start + datetime.timedelta(hours=it)},{level}\n" for it in hours)).encode()


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, folder = mesh.admin, mesh.root / "level"
    update = "rows", "*/level*", "-o", f"{folder}/"
    admin.start()
    gauge.put("level.csv", table(range(87_000), 0.45), "--wait")
    admin.call(*update)

    first = folder / "gauge/2016-01.parquet"
    before = first.stat().st_ino
    bad = gauge.put("level-by-hand.csv", table([5], 99), "--wait")
    with admin.spawn(*update, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as writer:
        while FAULT and writer.poll() is None and first.stat().st_ino == before:
            pass
        if FAULT:
            writer.kill()
    race(not FAULT or writer.returncode != 0, "the run ends before it is killed")

    admin.call("retract", bad)
    run = admin.call(*update, check=False)
    levels = pyarrow.parquet.read_table(folder)["Level"].to_pylist()
    verdict(99 not in levels or run.returncode == 3, f"the folder has the retracted row, and the run gives {said(run)}", is_race=FAULT)
