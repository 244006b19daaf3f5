"""A small database waits behind a large recording, and no look reads it meanwhile. Its logger replaces its readings every
five seconds, which is sixteen looks' time. The second batch is in no file and no version, and nothing says so.

It breaks P58, P64 and Q216. The cause is `snapshot_in_waiting` in frontends/src/watch/tracker/waiting.rs: a snapshot of over
256 kB takes turns, and later commits wait for it, however long the files ahead of it take. Right: each batch is saved, as it
was before snapshots took turns, or there is an alert. With --control there is no recording.
"""

# Play: 30 s, race

import json
import random
import sqlite3
import time

from _gate import Station
from _mesh import FAULT, ROOT, bm, mesh, rows, verdict

mesh()
gauge = Station("gauge", "--priority-high", "*.db", "--hold-back", "*.raw").start()
if FAULT:
    samples = bytearray(random.randbytes(60_000_000))
    samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
    gauge.add("sound.raw", bytes(samples))
    time.sleep(3)
for batch in range(3):
    db = sqlite3.connect(gauge / "burst.db")
    db.execute("create table if not exists readings(time, record, level, temp, battery)")
    with db:
        db.execute("delete from readings")
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(8000 * batch, 8000))
    db.close()
    time.sleep(5)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
gauge.sync(3)

records = set()
for version in map(json.loads, bm("ada", "ls", "--versions", "--json", "gauge/burst").stdout.splitlines()):
    (ROOT / version["id"]).write_bytes(bm("ada", "get", version["id"]).stdout)
    records |= set(sqlite3.connect(ROOT / version["id"]).execute("select record from readings"))
alerts = [it["code"] for it in gauge.alerts()]
verdict(len(records) < 24_000 and not alerts, f"{len(records)} of 24000 readings are in some version; alerts {alerts}")
