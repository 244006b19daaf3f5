"""With no archive in reach, `rows -o FOLDER/ --stale` keeps the rows of an upload that this laptop has retracted. It warns.

Right: the folder has what a new one would. With --control the archives run.
"""

# Play: 10 s, steady

import pyarrow.parquet as pq

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin = mesh.admin

    def write(name, *flags):
        folder = mesh.root / name
        run = admin.call("rows", "*/level*", "-o", f"{folder}/", *flags, check=False)
        return run, [row["level"] for path in folder.glob("*/*.parquet") for row in pq.read_table(path).to_pylist()]

    admin.start()
    gauge.put("level1.csv", b"time,level\n2026-01-01 10:00,1\n")
    wrong = gauge.put("level2.csv", b"time,level\n2026-01-02 10:00,99\n", "--wait")
    setup(write("kept")[1] == [1, 99], "the folder is not written")
    for archive in mesh.archives if FAULT else []:
        archive.stop()
    admin.call("retract", wrong)
    true = write("fresh", "--stale")[1]
    setup(true and true != [1, 99], f"a new folder has {true}")
    run, levels = write("kept", "--stale")
    verdict(levels == true, f"the folder has {levels} and not {true}: {said(run)}")
