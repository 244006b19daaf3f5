"""A stolen gateway signs 31 rivals of each of its honest batches for some archives, and 31 others for the rest. It is
then removed, with only its honest history trusted. The archives' digests still differ for good. A new archive or laptop
fills its 32 places at a position with the thief's rivals, and declines the trusted batches: the archive has no alert,
and the laptop calls every honest file suspect. That breaks "all connected nodes converge on the same object set".

Right: a batch behind a trusted tip is always taken, and what is beyond the limits of a producer that is out keeps no
digests apart.
"""

import json
import os
import struct

from blake3 import blake3
from blindmesh_reader.batches import Batch

from ..keys import Key, copy_of, courier_entry, entries, varint
from ..links import Firewall
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, setup, until, verdict, within

FILES, RIVALS = 16, 31 if FAULT else 1

with Mesh() as mesh:
    archives = mesh.enrol("archive", [f"archive-{n}" for n in range(6)])
    (gauge,), sides = mesh.enrol("gateway", ["gauge"]), [archives[:3], archives[3:]]
    walls = [Firewall(archives).guard(*side) for side in sides]
    for archive in archives:
        archive.start()
    mesh.admin.call("sync")
    gauge.start()
    for n in range(FILES):
        gauge.put(f"day-{n}.csv", b"1.4%d\n" % n, "--wait")
    gauge.stop()
    until(lambda: all(it.status()["objects"]["held"] == FILES for it in archives), "the history does not spread")
    for node in (*archives, mesh.admin):
        node.call("sync")

    key = Key(gauge)
    honest = [Batch(key.mesh, payload) for kind, payload in entries(archives[0], "segments") if kind == 2]
    keys = entries(archives[0], "keys")
    capsule = next(payload for kind, payload in keys if kind == 1) + next(
        payload[32:] for kind, payload in keys if kind == 2
    )

    def rival(of):
        body = os.urandom(40)
        batch = (
            bytes([3, 1, bool(of.prev)])
            + key.id
            + struct.pack("<QH", of.first, 1)
            + of.capsule
            + struct.pack("<H", 4000)
            + (of.prev or b"")
        )
        batch += varint(of.era.id[0]) + struct.pack("<I", of.era.id[1])
        batch += blake3(body).digest() + os.urandom(32) + varint(len(body)) + varint(20) + os.urandom(20)
        return courier_entry(2, [key.sign("batch", batch), [capsule], body])

    # A thief would send both lots at the same moment. The cut stands for that, and makes the outcome the same each
    # time.
    for wall, side in zip(walls, sides):
        wall.allow(side)
    for number, side in enumerate(sides):
        thief, file = copy_of(gauge, f"thief-{number}"), mesh.root / "file"
        Firewall(side).guard(thief)
        file.write_bytes(b"".join(rival(it) for it in honest for _ in range(RIVALS)))
        delivered = json.loads(thief.call("import", "--json", "--timeout", "5m", file, check=False).stdout)["delivered"]
        setup(delivered == FILES * RIVALS, f"only {delivered} rivals are taken")
    for wall in walls:
        wall.allow(archives)

    tip = max(honest, key=lambda it: it.first).id.hex()
    mesh.admin.start()
    mesh.admin.call("remove", "gauge", "--trust-batch", tip, "--yes")
    (new,), (ben,) = mesh.enrol("archive", ["new"]), mesh.enrol("analyst", ["ben"])
    new.start()
    ben.start()

    def kept_by(archive):
        found = {Batch(key.mesh, payload).id for kind, payload in entries(archive, "segments") if kind == 2}
        return sum(it.id in found for it in honest)

    digests = lambda: {it.status()["objects"]["digest"] for it in [*archives, new]}
    is_well = within(60, lambda: len(digests()) == 1 and kept_by(new) == FILES)
    print("The new archive's alerts:", alerts(new), "and an old one's:", alerts(archives[0]))
    reads = [ben.call("get", f"gauge/day-{n}.csv", check=False) for n in range(FILES)]
    failed = [read for n, read in enumerate(reads) if read.stdout != b"1.4%d\n" % n]
    print(f"A new laptop reads {FILES - len(failed)} of the {FILES} honest files.", *map(said, failed[:2]), sep="\n")
    print("ls:", said(ben.call("ls", "gauge/", check=False)))
    verdict(
        is_well and not failed,
        f"7 archives have {len(digests())} digests, and the new one holds {kept_by(new)} of the {FILES} trusted "
        "batches",
    )
