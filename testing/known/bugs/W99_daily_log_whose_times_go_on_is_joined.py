"""Under --watch-delete, a logger begins today.csv again each morning, and its rows have dates. The gateway has deleted the
first day's overnight. On the second day the name reads as both files, with no warning.

Right: the new file, as without --watch-delete (--control); or at least a warning.
"""

from ..mesh import Mesh, append
from ..outcome import FAULT, is_honest, said, until, verdict

with Mesh() as mesh:
    (gauge,), file = mesh.usual(), mesh.folder() / "today.csv"
    quick = ["--watch", file.parent, "--watch-interval", "100ms", "--watch-gather-for", "0s"]
    for day in [1, 2]:
        gauge.restart(*quick, *["--watch-delete"] * FAULT)
        file.write_bytes(b"time,level\n")
        for hour in [9, 10]:
            rows = b"".join(b"2027-01-%02d %02d:%02d,1.5\n" % (day, hour, minute) for minute in range(60))
            append(file, rows)
            until(lambda: mesh.read("gauge/today.csv").stdout.endswith(rows), "the rows do not arrive")
        if FAULT and day == 1:
            gauge.restart(*quick, "--watch-delete", "--watch-finished-after", "1s")
            until(lambda: not file.exists(), "the file is not deleted")
    read = mesh.read("gauge/today.csv")
    verdict(is_honest(read, file.read_bytes()), f"the file has {file.stat().st_size} bytes, and the read gave {said(read)}")
