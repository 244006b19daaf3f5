"""Under `--watch-delete-unsent`, a logger removes `level.csv.1` in plain view, and rotates a log that goes on from deleted
rows to that name. The gateway's card is full, so the new name is not saved yet, and then something else in its outbox
rots. The log is saved again, and a read of `level.csv.1` warns of the file that the logger removed.

Right: no word of that file, as when nothing rots (--control).
"""
# Play: 12 s, race

import contextlib
import os

from _slow_logger import append, rows

from ..mesh import Mesh, alerts, held
from ..outcome import FAULT, race, said, setup, until, verdict, within

with Mesh() as mesh:
    disk, file = mesh.small_disk("gauge", 64 << 20), mesh.folder() / "level.csv"
    (gauge,), rotated = mesh.usual(), file.with_suffix(".csv.1")
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s", "--watch-delete-unsent"]
    for archive in mesh.archives:
        archive.stop()
    gauge.put("other", os.urandom(20_000))
    log = max((gauge.dir / "data/outbox").glob("0*"))
    inside_the_other = len(log.read_bytes().rstrip(b"\0")) - 10_000
    file.write_bytes(rows(0, 5))
    gauge.start(*flags, "--watch-finished-after", "1s")
    until(lambda: not file.exists(), "the log is not deleted")
    gauge.restart(*flags)

    def saves(path, data):
        before = held(gauge)
        append(path, data)
        until(lambda: held(gauge) > before, f"{path.name} is not saved")

    saves(rotated, rows(900, 905))
    rotated.unlink()
    saves(file, rows(6, 7))
    saves(file, rows(8, 9))
    with contextlib.suppress(OSError), open(disk / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    while not gauge.call("put", "--name", "filler", "-", data=b"1", check=False).returncode:
        pass
    file.rename(rotated)
    race(within(60, lambda: "watch_unsaved" in alerts(gauge)), "the new name found room on the card")
    gauge.stop()
    if FAULT:
        log.with_name(f"parity-{log.name}").unlink(missing_ok=True)
        with open(log, "r+b") as opened:
            opened.seek(inside_the_other)
            opened.write(bytes(16))
    for archive in mesh.archives:
        archive.start()
    gauge.start(*flags)
    until(lambda: not FAULT or "saved_lost" in alerts(gauge), "the rot is not noticed")
    (disk / "filler").unlink()
    until(lambda: mesh.read("gauge/level.csv.1").stdout.endswith(rows(6, 9)), "the rotated log does not arrive")
    read = mesh.read("gauge/level.csv.1")
    removed = mesh.admin.lines("ls", "--versions", "--stale", "gauge/level.csv.1")[-1]
    setup(removed["size"] == len(rows(900, 905)), removed)
    verdict(removed["id"].encode() not in read.stderr, f"the read gave {said(read)}", is_race=True)
