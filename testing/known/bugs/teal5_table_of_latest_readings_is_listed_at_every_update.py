"""A table of four sensors' latest readings, which are polled two seconds apart, stays listed anew at every update.

With --many it has forty sensors of one moment. With --window it is a rolling window with the index that pandas writes.
With --newest-first it is a log of times of day that only gains rows. Right: one file, as docs/WATCHING.md says.
With --control the four sensors are read at one moment.
"""

# Play: 10 s, steady

import sys

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict


def table(turn):
    if "--many" in sys.argv and FAULT:
        rows = [f"node-{it:03},2026-05-04 08:{turn:02}:00,{it}.{turn},3.7{turn}" for it in range(40)]
        return ["sensor,time,level,battery", *rows]
    if "--window" in sys.argv and FAULT:
        rows = [f"{it - turn},2026-05-04 {it // 60:02}:{it % 60:02}:00,1.{it}" for it in range(turn, turn + 300)]
        return [",time,level", *rows]
    if "--newest-first" in sys.argv and FAULT:
        return ["time,level", *(f"{it // 60:02}:{it % 60:02}:00,1.{it}" for it in reversed(range(turn + 300)))]
    rows = [f"2026-05-04 08:{turn:02}:{2 * it * FAULT:02},s{it},{it}.{turn}" for it in range(4)]
    return ["time,sensor,level", *rows]


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    folder = mesh.folder()
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    for turn in range(4):
        text = "\n".join(table(turn)) + "\n"
        (mesh.root / "next").write_text(text)
        (mesh.root / "next").rename(folder / "latest.csv")
        gauge.call("sync")
        mesh.until_reads("gauge/latest.csv", text.encode())
    names = [it["name"] for it in mesh.admin.lines("ls", "gauge/", "--names")]
    verdict(len(names) == 1, f"{len(names)} files are listed: {names}")
