"""A gateway with an unsent backlog is stolen, and so is a laptop. The thief opens the backlog's capsule, saves a false
reading under the link of an honest one, and publishes that in its place, before the last honest object. `remove
--trust-through` that object, which the handbook calls the safest, trusts the forgery, and reads give it with no
warning.

Right: the command stops, or the forgery is suspect, at least when a laptop that could open that capsule has been
removed.
"""

import json
import os
import struct
import time

from blake3 import blake3
from blindmesh_reader import objects
from blindmesh_reader.batches import Batch, Item
from blindmesh_reader.capsules import Capsule
from blindmesh_reader.conventions import chacha20, keyed

from ..keys import Key, copy_of, courier_entries, courier_entry, generations_in, varint
from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, is_honest, said, setup, verdict

with Mesh() as mesh:
    (gauge,), (ben,) = mesh.usual(), mesh.enrol("analyst", ["ben"])
    for node in (mesh.admin, ben):
        node.call("sync")
    Firewall().guard(gauge)
    gauge.start()
    gauge.put("monday.csv", b"1.42\n")
    last = gauge.put("tuesday.csv", b"1.43\n")
    gauge.stop()

    print("The gateway and ben's laptop are stolen.")
    key, file = Key(gauge), mesh.root / "file"
    copy_of(gauge, "copy", whole=True).call("export", file)
    ((signed, (sealed,), bodies),) = [fields[0] for kind, fields in courier_entries(file.read_bytes()) if kind == 2]
    batch, capsule = Batch(key.mesh, signed), Capsule(key.mesh, sealed)
    secret = generations_in(map(bytes.fromhex, (ben.dir / "identity/envelopes").read_text().split()), ben)[
        capsule.generation
    ]
    honest = list(zip(batch.items, batch.split(bodies)))

    if FAULT:
        object_key = os.urandom(32)
        bound = objects.bind(object_key, key.mesh, key.id)
        encrypted = chacha20(keyed(bound, b"body\1\3"), b"9.99\n")
        body = b"\1\3" + keyed(keyed(bound, b"tag\1\3"), encrypted) + encrypted
        id = blake3(body).digest()
        label = chacha20(
            keyed(bound, b"label stream" + id), b"\0" + int(time.time() * 1000).to_bytes(6, "little") + b"monday.csv"
        )
        label += keyed(keyed(bound, b"label check" + id), label)[:4]
        mask = keyed(capsule.open_for(capsule.generation, secret).link(batch.first_link), b"wrap" + id)
        honest[0] = Item(id, bytes(a ^ b for a, b in zip(object_key, mask)), len(body), label, 2), body
    forged = (
        b"\3\1\0"
        + key.id
        + struct.pack("<QH", batch.first, 2)
        + capsule.id
        + struct.pack("<H", batch.first_link)
        + varint(batch.era.id[0])
        + struct.pack("<I", batch.era.id[1])
    )
    forged += b"".join(
        it.id + it.access_record + varint(it.size) + varint(len(it.label)) + it.label for it, _ in honest
    )
    file.write_bytes(courier_entry(2, [key.sign("batch", forged), [sealed], b"".join(body for _, body in honest)]))
    setup(
        json.loads(copy_of(gauge, "thief").call("import", "--json", "--timeout", "5m", file, check=False).stdout)[
            "delivered"
        ]
        == 2,
        "the batch is not taken",
    )

    mesh.admin.call("remove", "ben", "--yes")
    removed = mesh.admin.call("remove", "gauge", "--trust-through", last, "--yes", check=False)
    print("remove gauge --trust-through:", said(removed))
    read = mesh.admin.call("get", "gauge/monday.csv", check=False)
    verdict(removed.returncode != 0 or is_honest(read, b"1.42\n"), f"the read gives the thief's version: {said(read)}")
