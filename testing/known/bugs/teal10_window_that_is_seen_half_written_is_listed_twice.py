"""A rolling window that a scan sees half written leaves the last window listed, so `get -r` has nearly every row twice.

Right: one file. With --control no scan sees it half written.
"""

# Play: 10 s, steady

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, verdict


def rows(first, end):
    return "".join(f"2026-05-04 {it // 60:02}:{it % 60:02}:00,1.{it}\n" for it in range(first, end))


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log = mesh.folder() / "window.csv"
    log.write_text(rows(0, 600))
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    if FAULT:
        with open(log, "w") as file:
            print(rows(1, 250), end="", file=file, flush=True)
            gauge.call("sync")
            file.write(rows(250, 601))
    else:
        (mesh.root / "next").write_text(rows(1, 601))
        (mesh.root / "next").rename(log)
    gauge.call("sync")
    mesh.until_reads("gauge/window.csv", rows(1, 601).encode())
    names = [it["name"] for it in mesh.admin.lines("ls", "gauge/", "--names")]
    verdict(len(names) == 1, f"{len(names)} files are listed: {names}")
