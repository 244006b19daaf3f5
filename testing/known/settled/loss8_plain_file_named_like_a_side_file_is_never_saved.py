"""A plain binary file whose name ends in `-journal`, `-shm` or `-wal`, and whose first eight bytes are zeros, as when its first record has the
number 0, is never saved, though there is no database. `sync` exits 0, with no alert. 3246982c saved it. That breaks P64 and P98.

Right: it is saved, as it is if its first record has the number 1 (--control).
"""
# Play: 10 s, steady
from _known import *

mesh, names = Mesh(), ["event-journal", "bridge-shm"]
for name in names:
    (mesh.logger / name).write_bytes(b"".join(struct.pack("<Qd", n + (not FAULT), random.random()) for n in range(500)))
mesh.gauge.watch(mesh.logger)
sync = time.sleep(2) or mesh.gauge.may("sync", "--timeout", "30s")
saved = sorted(mesh.files()[0])
verdict(len(saved) < len(names), f"saved: {saved}; sync: exit {sync.rc}, {sync.err!r}; alerts {mesh.gauge.alerts()}")
