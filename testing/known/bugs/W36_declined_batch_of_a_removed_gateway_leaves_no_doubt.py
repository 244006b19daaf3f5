"""A gateway saves a name, gets a new card, and saves it again. It is stolen, and the thief signs rivals of the later
batch, so that a new laptop has no place for the true one. The gateway is removed, with both batches trusted. The laptop
takes whatever it declines of a removed machine for suspect, and gives the older version with no warning.

Right: the later version, or a warning.
"""

import os
import struct

from blake3 import blake3
from blindmesh_reader.batches import Batch
from blindmesh_reader.capsules import Capsule

from ..keys import Key, copy_of, courier_entry, entries, varint
from ..links import Firewall
from ..mesh import Mesh, held, wipe
from ..outcome import FAULT, is_honest, said, until, verdict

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
    mesh.settle()

    # Whether the true batch is among the first 32 that a laptop hears of is a matter of chance.
    runs = [ben.call("get", "gauge/level.csv", check=False) for ben in mesh.enrol("analyst", list("abc"))]
    print(*map(said, runs), sep="\n")
    wrong = [run for run in runs if not is_honest(run, b"newer")]
    verdict(not wrong, f"{len(wrong)} of {len(runs)} new laptops give the older version in silence", is_race=True)
