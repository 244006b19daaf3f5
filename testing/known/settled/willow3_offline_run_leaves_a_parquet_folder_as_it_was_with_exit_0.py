"""With no archive in reach, `rows -o FOLDER/ --stale` exits 0 and changes nothing, though the laptop has all that it needs.

The folder keeps the rows that this very laptop has retracted. With --until it keeps the rows of the earlier query. With
--column it never gets the laptop's own new rows, once one of those has brought a new column. The only warning is the usual one,
that the laptop may lack newer data. A new folder is right.

Right: the folder has what a new one would, or the run says that the station was left as it was. With --control the archives run.
"""

# Play: 10 s, steady

import sys

import pyarrow.parquet as pq

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin = mesh.admin
    station = admin if "--column" in sys.argv else gauge
    flags = ["--until", "2026-01-01"] if "--until" in sys.argv else []

    def write(name, *flags):
        folder = mesh.root / name
        run = admin.call("rows", "*/level*", "-o", f"{folder}/", *flags, check=False)
        return run, [row["level"] for path in folder.glob("*/*.parquet") for row in pq.read_table(path).to_pylist()]

    admin.start()
    station.put("level1.csv", b"time,level\n2026-01-01 10:00,1\n")
    wrong = station.put("level2.csv", b"time,level\n2026-01-02 10:00,99\n", "--wait")
    setup(write("kept")[1] == [1, 99], "the folder is not written")
    for archive in mesh.archives if FAULT else []:
        archive.stop()
    if "--column" in sys.argv:
        admin.put("level3.csv", b"time,level,battery\n2026-01-03 10:00,3,12.5\n")
    elif not flags:
        admin.call("retract", wrong)
    true = write("fresh", "--stale", *flags)[1]
    setup(true and true != [1, 99], f"a new folder has {true}")
    run, levels = write("kept", "--stale", *flags)
    is_told = b"left as it was" in run.stderr
    verdict(levels == true or is_told, f"the folder has {levels} and not {true}: {said(run)}")
