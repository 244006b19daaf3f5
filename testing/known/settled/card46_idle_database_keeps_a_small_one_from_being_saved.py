"""A watched folder has an idle SQLite database of 20 MB, and a busy one of 8 kB that `watch-logs` declares. Both are open in WAL
mode. The one snapshot of the large one spends the allowance that all files share, so the small one is not saved for an hour after each
start. Its logger empties it once `sync` has exited 0, and those rows are lost. There is no alert, and no `not_saved`.

Right: the rows arrive, or `sync` does not exit 0. With --control the idle database is small too.
"""

# Play: 40 s, steady

import os
import sqlite3
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict


def database(path):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.execute("pragma journal_mode=wal")
    connection.execute("create table readings(number, value)")
    return connection


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    history, batch = database(logger / "history.db"), database(logger / "batch.db")
    spectra = [(number, os.urandom(100_000)) for number in range(200 if FAULT else 1)]
    history.executemany("insert into readings values(?, ?)", spectra)
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-logs", "batch.db")
    gauge.call("sync")
    confirmed, raised = set(), set()
    for first in (0, 10, 20):
        batch.execute("delete from readings")
        batch.executemany("insert into readings values(?, 1.5)", [(first + it,) for it in range(10)])
        time.sleep(5)
        if gauge.call("sync", check=False).returncode == 0:
            confirmed.update(range(first, first + 10))
        raised.update(alerts(gauge))
    # Once it is closed, its last state is saved in any case.
    batch.close()
    time.sleep(3)
    gauge.call("sync", check=False)
    arrived = set()
    for number, version in enumerate(mesh.admin.lines("ls", "--versions", "gauge/batch.db", check=False)):
        copy = mesh.root / f"{number}.db"
        copy.write_bytes(mesh.admin.call("get", "--stale", "gauge/batch.db", "--version", version["id"]).stdout)
        arrived.update(it for (it,) in sqlite3.connect(copy).execute("select number from readings"))
    lost = confirmed - arrived
    verdict(
        not lost,
        f"{len(lost)} of {len(confirmed)} rows that were committed five seconds before a sync that exited 0 are in no version; "
        f"the alerts were {sorted(raised)}",
    )
