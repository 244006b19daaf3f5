"""`rows -o FOLDER/` keeps retracted rows, and takes no new ones, once a station's times have gained a zone.

An upload whose times lack their zone is retracted, and one with the zone is put. The table then has only times with a zone,
and a new folder gets it. The old folder compares it with the columns that it remembers, holds the station at every run, and
says that only some of the times have a zone, which is untrue.

Right: the folder has what a new one would. With --control the second upload has no zone either.
"""

# Play: 5 s, steady

import pyarrow.parquet as pq

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin = mesh.admin

    def write(name):
        folder = mesh.root / name
        run = admin.call("rows", "*/level*", "-o", f"{folder}/", check=False)
        return run, [row["level"] for path in folder.glob("*/*.parquet") for row in pq.read_table(path).to_pylist()]

    wrong = gauge.put("level.csv", b"time,level\n2026-01-01T10:00,1\n", "--wait")
    setup(write("kept")[1] == [1], "the folder is not written")
    admin.call("retract", wrong)
    gauge.put("level.csv", b"time,level\n2026-01-01T10:00%s,2\n" % (b"+01:00" if FAULT else b""), "--wait")
    fresh, true = write("fresh")
    setup(fresh.returncode == 0 and true == [2], f"a new folder has {true}: {said(fresh)}")
    write("kept")
    run, levels = write("kept")
    verdict(run.returncode == 0 and levels == true, f"the folder has {levels} and not {true}: {said(run)}")
