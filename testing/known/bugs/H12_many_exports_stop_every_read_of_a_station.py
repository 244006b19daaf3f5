"""An honest gateway with no link exports to a stick every half hour, and the day's files are imported. Each export
signs the same positions in a longer batch, so its log forks 48 times. Archives keep different sets of 32, and from then
on every read of that station exits 3, even of new files and after `write-off`. OPERATIONS.md: exporting again is "the
only cost".

Right: every file reads. (--control: only the last export is imported.)
"""

from ..links import Link
from ..mesh import Mesh, alerts, rows
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    admin, (gauge,), link, stick = mesh.admin, mesh.usual(archives=5), Link(), mesh.folder("stick")
    link.cut()
    gauge.start("--proxy", link.url)
    for turn in range(48):
        gauge.put(f"{turn}.csv", rows(turn, turn))
        gauge.call("export", stick / f"{turn:02}.courier")
    for file in sorted(stick.iterdir())[0 if FAULT else -1 :]:
        admin.call("import", "--timeout", "2s", file, check=False)
    admin.call("export", mesh.root / "outward")
    gauge.call("import", mesh.root / "outward", check=False)
    link.up = True
    gauge.call("sync")
    gauge.put("new.csv", b"new", "--wait")
    if not within(60, lambda: mesh.read("gauge/new.csv").stdout == b"new"):
        admin.call("write-off", check=False)
    run = mesh.read("gauge/new.csv")
    verdict(
        run.stdout == b"new",
        f"all is replicated, and a new file reads: exit {run.returncode}, {run.stderr.decode()[-130:]!r}. Alerts: "
        f"{[alerts(it) for it in mesh.archives]}",
    )
