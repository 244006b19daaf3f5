"""Another program holds a shared `flock` on one copy in a mirror, and that file grows. `get -r` waits for the lock, with
no word, and brings no later file up to date meanwhile.

Right: it ends, and has written the other file. (--control: the program has the copy open, with no lock.)
"""

import fcntl
import subprocess
from pathlib import Path

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,), logger, mirror = mesh.usual(), mesh.folder(), mesh.root / "mirror"
    gauge.start("--watch", logger, "--watch-interval", "200ms", "--watch-gather-for", "0s")

    def log(row):
        for name in "level.csv", "rain.csv":
            append(logger / name, rows(row, row))
            mesh.until_reads(f"gauge/{name}", rows(1, row))

    def is_held_up():
        waiters = (line.split() for line in Path("/proc/locks").read_text().splitlines() if "-> FLOCK" in line)
        return any(str(run.pid) in words for words in waiters)

    log(1)
    mesh.admin.call("get", "-r", "gauge/", "-o", mirror)
    log(2)
    with open(mirror / "gauge/level.csv") as copy:
        if FAULT:
            fcntl.flock(copy, fcntl.LOCK_SH)
        run = subprocess.Popen(mesh.admin.command("get", "-r", "gauge/", "-o", mirror))
        until(lambda: run.poll() is not None or is_held_up(), "get -r neither ends nor asks for the lock")
        has_ended = within(10, lambda: run.poll() is not None)
        run.kill()
    verdict(has_ended and (mirror / "gauge/rain.csv").read_bytes() == rows(1, 2), "get -r waits for the lock")
