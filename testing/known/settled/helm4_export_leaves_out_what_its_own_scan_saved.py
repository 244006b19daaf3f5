"""A courier's `export` exits 0 with an empty file, though its own scan has just saved the logger's rows.

The gateway has no link, and the courier's receipts have emptied its outbox. The courier then reads the logger out into the watched
folder, and exports at once. The export decides that there is no data before it scans, and then leaves out all that the scan saved.
The office's `import` exits 0 too, and reads give the old log with no warning.
Right: the file has the rows, or `export` exits 3.
"""

# Play: 30 s, race

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, logger, stick = mesh.admin, mesh.folder(), mesh.root / "stick"
    gauge.call("sync")
    # From here on it has no link.
    gauge.configure('proxy = "socks5://127.0.0.1:9"')
    gauge.start("--watch", logger)
    waiting = lambda: gauge.status()["objects"]["unreplicated"]
    rows = b"time,level\n"

    def read_out_the_logger(day):
        global rows
        rows += b"".join(b"2026-01-%02d %02d:00,1.%02d\n" % (day, hour, hour) for hour in range(24))
        with open(logger / "level.csv", "ab") as log:
            log.write(rows[log.tell() :])

    read_out_the_logger(1)
    until(waiting, "the gateway saves nothing")
    gauge.call("export", "--offline", stick), admin.call("import", stick)

    # A periodic scan may come first, by chance, so there are three visits.
    for day in 2, 3, 4:
        admin.call("sync"), admin.call("export", stick), gauge.call("import", stick)
        setup(not waiting(), "the receipts leave something")
        read_out_the_logger(day)
        if not FAULT:
            until(waiting, "the gateway saves nothing")
        exported = gauge.call("export", stick, check=False)
        if exported.returncode != 0:
            verdict(exported.returncode == 3, said(exported))
        admin.call("import", stick)
        read = admin.call("get", "gauge/level.csv", check=False)
        if read.stdout != rows:
            verdict(
                False,
                f"export exits 0 and says {exported.stdout.decode()!r}, with {waiting()} left on the card. "
                f"The office reads {len(read.stdout)} of {len(rows)} bytes, with exit {read.returncode} and {read.stderr!r}",
            )
    verdict(True, "")
