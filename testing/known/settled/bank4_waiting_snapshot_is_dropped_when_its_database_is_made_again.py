"""A database's snapshot waits behind a large recording. Its logger commits once more, and later deletes the database and makes
it again. All its readings are lost, even those of the snapshot that was taken, and nothing says so.

It breaks P58, P64 and Q226. The cause is in frontends/src/watch/tracker/waiting.rs. `deleted_in_waiting` refuses a file that was
written since its snapshot, `snapshot_in_waiting` refuses the new file, and `note_missed_turns` leaves snapshots out. Right: the
readings are saved, as they were before snapshots took turns. With --control there is no second commit.
"""

# Play: 25 s, race

import random
import sqlite3
import time

from _gate import Station
from _mesh import FAULT, ROOT, mesh, rows, verdict


def log(first, count):
    db = sqlite3.connect(gauge / "today.db")
    db.execute("create table if not exists readings(time, record, level, temp, battery)")
    with db:
        db.executemany("insert into readings values (?, ?, ?, ?, ?)", rows(first, count))
    db.close()
    time.sleep(3)


mesh()
gauge = Station("gauge", "--watch-logs", "today.db", "--hold-back", "*.raw").start()
samples = bytearray(random.randbytes(60_000_000))
samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
gauge.add("sound.raw", bytes(samples))
time.sleep(3)
log(0, 8000)
if FAULT:
    log(8000, 100)
(gauge / "today.db").unlink()
log(9000, 10)
# That only spares the test the rest of the packing.
(gauge / "sound.raw").write_bytes(b"")
gauge.sync(3)

files, code, warnings = gauge.mirror()
records = set()
for name in (it for it in files if it.endswith(".db")):
    (ROOT / name).write_bytes(files[name])
    records |= {it for (it,) in sqlite3.connect(ROOT / name).execute("select record from readings")}
lost, alerts = len(set(range(8000)) - records), [it["code"] for it in gauge.alerts()]
verdict(lost, f"{lost} of the first 8000 readings are lost; exit {code}; alerts {alerts}; {str(warnings)[:200]}")
