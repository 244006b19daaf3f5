"""A gateway is lost in the midst of a backlog, so that the newest rows of its log have arrived and some before them have not. Its replacement
watches the logger's file, which has every row. Reads give the right bytes, but say that the file lacks rows that it had, and S3 refuses it
until an admin settles that. It breaks B14 and P20.

Right: no warning, as when all of the backlog had arrived (--control).
"""

import os
import time

from ..links import Link
from ..mesh import Mesh, append, rows
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    file = mesh.folder() / "level.csv"
    flags = ["--watch", file.parent, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    radio = Link().guard(gauge)
    file.write_bytes(rows(1, 10))
    gauge.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(1, 10))
    gauge.call("sync")
    radio.cut()
    for number in range(1, 4):
        append(file, rows(10 * number + 1, 10 * number + 10))
        time.sleep(1)
        for photo in range(10 if number < 3 else 0):
            gauge.put(f"{number}-{photo}.jpg", os.urandom(200_000))
    gauge.stop()
    radio.up = True
    gauge.start(*flags, *(["--rate-limit", "20kB"] if FAULT else []))
    stale = lambda: mesh.admin.call("get", "--stale", "gauge/level.csv", check=False)
    until(lambda: stale().stdout.endswith(rows(31, 40)), "the newest rows do not arrive")
    if not FAULT:
        gauge.call("sync")
    gauge.stop(9)
    mesh.admin.call("remove", "gauge", "--yes")
    (spare,) = mesh.enrol("gateway", ["spare"], "--replaces", "gauge")
    mesh.settle()
    append(file, rows(41, 41))
    spare.start(*flags)
    mesh.until_reads("gauge/level.csv", rows(1, 41))
    spare.call("sync")
    read = mesh.read("gauge/level.csv")
    verdict(b"lacks rows" not in read.stderr, said(read), is_race=True)
