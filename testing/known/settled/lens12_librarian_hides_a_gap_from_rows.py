"""With a librarian, `rows` of a day that lies in a log's gap gives an empty table, with exit 0 and no warning.

Two days of a log have not arrived (here they were held back), and later rows have. `get` of the log, and `rows --from-batches`,
exit 3. A hole in a station's log always parts two leaves of the index, and neither says that the rows between may be of
any time. So a laptop that goes by the index is told that the station has no rows that day.

It breaks P173 (the same with a librarian as without), P39 (a gap is never closed in silence) and Q14. Right: exit 3, or
the day's rows. With --control there is no librarian.
"""

# Play: 20 s, steady

import datetime
import os
import time

from testing.fleet.samples import tar

from ..mesh import Mesh, held
from ..outcome import FAULT, said, setup, until, verdict


def rows(hours):
    return "".join(f"{datetime.datetime(2026, 11, 1) + datetime.timedelta(hours=it)},{it}\n" for it in hours)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log = mesh.admin, mesh.folder() / "level.csv"
    admin.start()
    (laptop,) = mesh.enrol("analyst", ["laptop"])

    def pictures(folder):
        gauge.call("put", "--tar", "--wait", "-", data=tar({f"{folder}/{it}.jpg": os.urandom(8) for it in range(6000)}, time.time()))

    def save(text, pattern="*.mp4"):
        gauge.start("--watch", log.parent, "--watch-gather-for", "0s", "--watch-interval", "1s", "--hold-back", pattern)
        before = held(gauge)
        with open(log, "a") as file:
            file.write(text)
        until(lambda: held(gauge) > before, "the gateway does not save its log")
        gauge.call("sync", "--allow-held-back")

    save("time,number\n" + rows(range(48)))
    pictures("before")
    pictures("meanwhile")
    gauge.stop()
    save(rows(range(48, 96)), "level.csv")
    gauge.stop()
    save(rows(range(96, 144)))
    if FAULT:
        admin.call("librarian", "appoint", "admin")
        admin.call("librarian", "update")

    query = "rows", "*/level*", "--since", "2026-11-03", "--until", "2026-11-03"
    run = laptop.call(*query, check=False)
    whole = admin.call(*query, "--from-batches", check=False)
    setup(whole.returncode == 3 and b"have not arrived" in whole.stderr, f"the log has no gap: {said(whole)}")
    verdict(run.returncode == 3 or len(run.stdout.splitlines()) == 25, f"`rows` gives {said(run)}; --from-batches gives {said(whole)}")
