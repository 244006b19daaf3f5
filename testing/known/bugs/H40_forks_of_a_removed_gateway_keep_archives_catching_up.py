"""A stolen gateway signs different rivals of its batches for two halves of the archives, which have just restarted. It
is then removed, with its honest batches trusted. Every link is up and all digests agree, but some archives go back to
catching up, and stay so, with no alert. That breaks "catching up never deadlocks".

Right: all become ready.
"""

import os
import struct
import time

from blake3 import blake3
from blindmesh_reader.batches import Batch
from blindmesh_reader.capsules import Capsule

from ..keys import Key, copy_of, courier_entry, entries, varint
from ..links import Firewall
from ..mesh import Mesh, alerts, held, out, syncs_until, wipe
from ..outcome import FAULT, until, verdict, within

LATER, RIVALS = 16, 31 if FAULT else 1


def rival(key, of, capsule):
    body = os.urandom(40)
    batch = bytes([3, 1, bool(of.prev)]) + key.id + struct.pack("<QH", of.first, 1) + of.capsule
    batch += struct.pack("<H", 4000) + (of.prev or b"") + varint(of.era.id[0]) + struct.pack("<I", of.era.id[1])
    batch += blake3(body).digest() + os.urandom(32) + varint(len(body)) + varint(20) + os.urandom(20)
    return courier_entry(2, [key.sign("batch", batch), [capsule], body])


with Mesh() as mesh:
    (gauge,), admin, file = mesh.usual(archives=6), mesh.admin, mesh.root / "file"
    archives, key, sides = mesh.archives, Key(gauge), [mesh.archives[:3], mesh.archives[3:]]
    gauge.put("level.csv", b"older", "--wait")
    wipe(gauge)
    gauge.start()
    gauge.call("sync")
    for number in range(LATER - 1):
        gauge.put(f"{number}.csv", b"1.42\n", "--wait")
    gauge.put("level.csv", b"newer", "--wait")
    gauge.stop()
    until(lambda: all(held(archive) == 1 + LATER for archive in archives), "the versions do not spread")
    admin.call("sync")
    older, *later = [Batch(key.mesh, payload) for kind, payload in entries(archives[0], "segments") if kind == 2]
    newer = max(later, key=lambda batch: batch.first)
    keys = entries(archives[0], "keys")
    capsule = next(data for kind, data in keys if kind == 1 and Capsule(key.mesh, data).id == newer.capsule)
    capsule += next(data[32:] for kind, data in keys if kind == 2 and data[:32] == newer.capsule)

    # A thief would send both lots at the same moment. The cut stands for that.
    walls = [Firewall(side).guard(*side) for side in sides]
    for archive in archives:
        archive.restart()
    for number, side in enumerate(sides):
        thief = copy_of(gauge, f"thief-{number}")
        Firewall(side).guard(thief)
        file.write_bytes(b"".join(rival(key, it, capsule) for it in later for _ in range(RIVALS)))
        thief.call("import", "--timeout", "5m", file, check=False)
    for wall in walls:
        wall.allow(archives)
    admin.call("remove", "gauge", "--trust-batch", older.id.hex(), "--trust-batch", newer.id.hex(), "--yes")
    syncs_until(admin, lambda: all("gauge" in out(it) for it in archives), "the removal does not spread")
    time.sleep(10)  # Until the halves have met again, each is ready.
    states = lambda: [archive.status()["state"] for archive in archives]
    is_ready = within(60, lambda: set(states()) == {"ready"})
    verdict(
        is_ready, f"a minute later they are {states()}, with the alerts {list(map(alerts, archives))}", is_race=True
    )
