"""Three files are each in the folder for fifteen looks, while a snapshot of a large database is packed.

Right: they are saved. With --control there is no database.
"""

# Play: 120 s, race

import sqlite3

from _known import *

mesh = Mesh()
database = sqlite3.connect(mesh.root / "sound.db")
samples = bytearray(random.randbytes(15_000_000 * FAULT))
samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
with database:
    database.execute("create table sound(samples)")
    database.executemany("insert into sound values (?)", ([samples[it : it + 2000]] for it in range(0, len(samples), 2000)))
database.close()
mesh.gauge.watch(mesh.logger, "--hold-back", "*.db")
(mesh.root / "sound.db").rename(mesh.logger / "sound.db")
for n in range(3):
    time.sleep(1)
    (mesh.logger / f"alarm{n}.csv").write_bytes(rows(10 * n, 10 * n + 5))
    time.sleep(3)
    (mesh.logger / f"alarm{n}.csv").unlink()
sync = mesh.gauge.may("sync", "--allow-held-back", "--timeout", "200s", limit=210)
assert sync.rc == 0, sync.err
saved = [it["name"] for it in mesh.ada.j("ls", "--names", "gauge/alarm", ok=False)]
verdict(len(saved) < 3, f"of three short-lived files, {saved} are saved; alerts {mesh.gauge.alerts()}")
