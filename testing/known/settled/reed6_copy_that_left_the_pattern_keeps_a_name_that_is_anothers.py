"""After a second numbered rotation, `get -r '*/*.csv'` leaves `level.csv.1` with another file's rows, and does not say so.

At the first rotation it renames its copy to `level.csv.1`, and fetches the rest. At the second, the mesh calls that file `level.csv.2`,
but the copy stays as it is, and no line says that it is outdated. It is also in the way of the next copy, which never gets its last rows.

It breaks P42 ("each copy equal to what `get` would give, or else untouched and named") and Q168 ("follows renames").
Right: the copy is renamed again, or is named. With --control the pattern is `*/*.csv*`.
"""

# Play: 10 s, steady

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log, copies = mesh.folder() / "level.csv", mesh.root / "copies"
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")

    def record(day, hour):
        with open(log, "a") as file:
            print(f"2026-11-{day:02} {hour:02}:00,1.{day}", file=file)
        gauge.call("sync")
        mesh.until_reads("gauge/level.csv", log.read_bytes())

    for day in 1, 2, 3:
        for older, newer in ("level.csv.2", "level.csv.1"), ("level.csv.1", "level.csv"):
            if log.with_name(newer).exists():
                log.with_name(newer).rename(log.with_name(older))
        log.write_text("time,Level\n")
        record(day, 0)
        run = mesh.admin.call("get", "-r", "*/*.csv" if FAULT else "*/*.csv*", "-o", copies, check=False)
        record(day, 12)

    copy, words = copies / "gauge/level.csv.1", (run.stdout + run.stderr).decode()
    held, true = copy.read_bytes() if copy.exists() else None, mesh.read("gauge/level.csv.1").stdout
    is_right = held in (None, true) or "level.csv.1 was left" in words
    verdict(
        is_right, f"level.csv.1 has {held!r}, `get` gives {true!r}, and `get -r` exits {run.returncode} with {words!r}"
    )
