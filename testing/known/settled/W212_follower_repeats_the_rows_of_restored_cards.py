"""A gateway's card is put back twelve times while nobody follows it, and saves its logger's file again each time.
`tail --follow` then prints the same rows many times, though a listing has each of them once.

Right: each row is printed once, as it is if the card is not put back (--control).
"""

import subprocess

from ..mesh import PROGRAM, Mesh, image, restore
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    logger, printed = mesh.folder(), mesh.root / "printed"
    gauge.put("empty", b"", "--wait")
    card, rows = image(gauge), []
    for minute in range(12):
        rows.append(f"2026-01-01T00:{minute:02}:00Z,1.{minute}\n")
        if FAULT:
            restore(gauge, card)
        with (logger / "level.csv").open("a") as log:
            log.write(rows[-1])
        gauge.start(f"--watch={logger}", "--watch-interval=20ms", "--watch-gather-for=0s")
        gauge.call("sync")
        mesh.until_reads("gauge/level.csv", "".join(rows).encode())
        gauge.stop()
    with printed.open("w") as output:
        words = [PROGRAM, "--dir", mesh.root / mesh.admin.name, "tail", "--follow", "--all", "gauge/level.csv"]
        follower = subprocess.Popen(words, stdout=output, stderr=subprocess.DEVNULL)
    try:
        until(lambda: all(row in printed.read_text() for row in rows), "not every row is printed")
    finally:
        follower.kill()
        follower.wait()
    count = sum(printed.read_text().count(row) for row in rows)
    verdict(count == len(rows), f"{count} rows are printed for {len(rows)}")
