"""`rows --columns` lacks every rotated day but the first, if logrotate has `copytruncate` and `dateext`.

The log goes on with no header, and is read under that of the log before it. Its copy has no header either, and borrows none.
If the copy's name sorts first, its rows stand for both, so rows that had their names lose them at the next rotation.

It breaks P170, and is what is left of user41. Right: every row, under its name. With --control the copies are numbered, and sort later.
"""

# Play: 10 s, steady

import json
import shutil

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "level.csv"
    log.write_text("time,level\n2026-01-01 12:00,1\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    for day in 2, 3, 4:
        shutil.copy(log, log.with_name(f"level-2026010{day}.csv" if FAULT else f"level.csv.{day}"))
        gauge.call("sync")
        log.write_text(f"2026-01-0{day} 12:00,{day}\n")
        gauge.call("sync")
    run = mesh.admin.call("rows", "*/level*", "--columns", "level", "--json", check=False)
    levels = [json.loads(line)["level"] for line in run.stdout.splitlines()]
    verdict(run.returncode == 0 and levels == [1, 2, 3, 4], f"the levels are {levels} and not 1 to 4: {said(run)}")
