"""A gateway's card, with the logger's file on it, is put back from an image, and the logger goes on. The card before
had sent rows that this one lacks, so a read warns of a conflict, and S3 refuses the file. Syncs, new rows and
`write-off` do not end that. The only way out is to retract the last of those rows, which are true.

Right: an admin who has looked can settle it.
"""

from ..mesh import Mesh, append, image, restore, rows
from ..outcome import FAULT, said, until, verdict
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    admin, (gauge,), folder = mesh.admin, mesh.usual(), mesh.folder()
    file, watch = folder / "level.csv", ["--watch", folder, "--watch-interval", "200ms", "--watch-gather-for", "0s"]
    gauge.start(*watch)
    append(file, rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    gauge.stop()
    card = image(gauge)
    gauge.start(*watch)
    if FAULT:
        append(file, rows(6, 7))
        mesh.until_reads("gauge/level.csv", rows(1, 7))

    gauge.stop()

    restore(gauge, card)
    file.write_bytes(rows(1, 5))
    gauge.start(*watch)
    for row in 8, 9, 10:
        gauge.call("sync")
        append(file, rows(row, row))
        until(lambda: mesh.read("gauge/level.csv").stdout.endswith(rows(row, row)), "the new row does not arrive")
    for node in gauge, admin:
        node.call("write-off", check=False)

    status, body, _ = s3_get(start_s3(admin), "gauge/level.csv")
    run = mesh.read("gauge/level.csv")
    verdict(not run.stderr, f"S3 answers {status} with {body[:150]}, and `get` gives {said(run)}")
