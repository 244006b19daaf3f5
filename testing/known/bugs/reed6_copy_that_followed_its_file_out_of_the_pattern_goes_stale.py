"""Each day a log is moved to `old/day.txt`, and `get -r '*/*.csv'` runs. It moves its copy there too. On the next day that name is
another file's, but the copy stays as it is, and no line says that it is outdated (P42, Q168).

Right: the copy is what `get` gives, is gone, or is named. With --control the pattern takes in all.
"""

# Play: 15 s, race

from ..mesh import Mesh
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log, copies = mesh.folder() / "level.csv", mesh.root / "copies"
    (old := log.parent / "old").mkdir()
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")

    def record(day, hour):
        with open(log, "a") as file:
            print(f"2026-11-{day:02} {hour:02}:00,1.{day}", file=file)
        gauge.call("sync")
        mesh.until_reads("gauge/level.csv", log.read_bytes())

    for day in 1, 2, 3:
        for older, newer in (old / "before.txt", old / "day.txt"), (old / "day.txt", log):
            newer.exists() and newer.rename(older)
        log.write_text("time,Level\n")
        record(day, 0)
        run = mesh.admin.call("get", "-r", "*/*.csv" if FAULT else "gauge/", "-o", copies, check=False)
        record(day, 12)

    copy, words = copies / "gauge/old/day.txt", (run.stdout + run.stderr).decode()
    held, true = copy.read_bytes() if copy.exists() else None, mesh.read("gauge/old/day.txt").stdout
    is_right = held in (None, true) or "day.txt was left" in words
    verdict(is_right, f"day.txt has {held!r}, `get` gives {true!r}, and `get -r` exits {run.returncode} with {words!r}")
