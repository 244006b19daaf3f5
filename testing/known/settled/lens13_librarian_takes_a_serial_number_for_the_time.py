"""With a librarian, `rows --since` leaves out confirmed rows in silence, if they begin with a ten-digit serial number.

The log's columns are `logger,year,month,day,hour,Level`, which `rows` reads rightly by their names. The librarian reads
each later part with no header, takes the serial 1200450017 for a count of seconds, and notes that its rows are of 2008.
A laptop that goes by the index passes over them, and exits 0. `librarian check` finds nothing wrong.

It breaks P171 (exit 0 only with every announced row), P173 and Q1. Right: the same 24 rows as with --from-batches.
With --control the serial has nine digits.
"""

# Play: 15 s, steady

import datetime
import os
import time

from testing.fleet.samples import tar

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict

SERIAL = 1200450017 if FAULT else 120045001


def rows(hours):
    times = (datetime.datetime(2026, 11, 1) + datetime.timedelta(hours=it) for it in hours)
    return "".join(f"{SERIAL},{it.year},{it.month},{it.day},{it.hour},0.45\n" for it in times)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log = mesh.admin, mesh.folder() / "level.csv"
    admin.start()
    (laptop,) = mesh.enrol("analyst", ["laptop"])
    log.write_text("logger,year,month,day,hour,Level\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    for day in range(4):
        with open(log, "a") as file:
            file.write(rows(range(24 * day, 24 * day + 24)))
        gauge.call("sync")
    # A short history is listed whole, with no use of the index.
    gauge.call("put", "--tar", "--wait", "-", data=tar({f"camera/{it}.jpg": os.urandom(8) for it in range(2000)}, time.time()))
    admin.call("librarian", "appoint", "admin")
    admin.call("librarian", "update")

    query = "rows", "*/level*", "--since", "2026-11-03", "--until", "2026-11-03"
    run, whole = laptop.call(*query, check=False), admin.call(*query, "--from-batches")
    setup(len(whole.stdout.splitlines()) == 25, f"the rows are not understood: {said(whole)}")
    check = admin.call("librarian", "check", check=False)
    verdict(
        run.stdout == whole.stdout or run.returncode == 3,
        f"of 24 rows, the laptop gets {said(run)}; `librarian check` exits {check.returncode}",
    )
