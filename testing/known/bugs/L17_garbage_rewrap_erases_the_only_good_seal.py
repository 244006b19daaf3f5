"""After one laptop's removal, another that is stolen signs garbage as the rewrap of an old capsule. No honest laptop is
opened during `--retire-after`, so the archives erase the only seal that an analyst can open. Replicated data then opens
only with the phrase. That breaks "erasure never costs the members a key".

Right: no seal is erased on the word of one laptop that nobody has checked.
"""

import os
import struct

import cbor2
from blindmesh_reader.capsules import Capsule

from ..keys import Key, entries, records_of
from ..mesh import Mesh, out, syncs_until
from ..outcome import FAULT, said, until, verdict, within
from ..wire import dial

with Mesh() as mesh:
    (gauge,), (_, ben), ada = mesh.usual(archives=6), mesh.enrol("analyst", ["cara", "ben"]), mesh.admin
    archives, told, untold = mesh.archives, mesh.archives[:3], mesh.archives[3:]

    # The gateway publishes in a partition, so the admin's laptop is shut before there is anything to rewrap.
    for archive in untold:
        archive.stop()
    ada.call("remove", "cara", "--yes")
    syncs_until(ada, lambda: all("cara" in out(it) for it in told), "the removal does not spread")
    ada.call("sync")
    for archive in told:
        archive.stop()
    for archive in untold:
        archive.start()
    gauge.put("level.csv", b"1.42\n", "--wait")
    for archive in archives:
        archive.restart("--retire-after", "1s")
    until(lambda: all(it.status()["access"]["to_rewrap"] == 1 for it in archives), "there is nothing to rewrap")

    key, records = Key(ben), records_of(ada)
    (capsule,) = {Capsule(key.mesh, payload).id for kind, payload in entries(untold[0], "keys") if kind == 1}
    generation = key.digest("record", next(it for it in reversed(records) if cbor2.loads(it[2:-64])[2][0] == 4)[:-64])
    heads = key.heads(records)
    note = b"\1\1" + key.id + struct.pack("<H", len(heads)) + b"".join(heads) + generation + b"\1" + capsule
    lines = [dial(ben, archive) for archive in archives if FAULT]
    for line in lines:
        line.say("Notes", [1, [[key.sign("note", note + os.urandom(48))]]])
    within(90, lambda: all(it.status()["access"] == {"to_rewrap": 0, "to_erase": 0} for it in archives))
    print("The archives say", [it.status()["access"] for it in archives])

    ada.start()
    is_read = within(30, lambda: mesh.read("gauge/level.csv").stdout == b"1.42\n")
    verdict(is_read, f"a replicated file opens to no analyst: {said(mesh.read('gauge/level.csv'))}")
