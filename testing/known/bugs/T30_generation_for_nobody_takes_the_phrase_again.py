"""A thief with an admin's laptop mints a generation, and grants it to nobody. A gateway saves a file under it, and is
off while an admin runs `recover keys`. When it comes back, that file is replicated, and no laptop can open it until
`recover keys` is run again. That breaks "replicated means that it can be opened, by the members and without the
phrase".

Right: the laptop reads it. The journal shows that no rule can bring that about.
"""

# Play: 20 s, race

import cbor2

from ..keys import Key, plant, records_of
from ..mesh import Mesh, syncs_until
from ..outcome import FAULT, said, setup, verdict, within

with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    key, records = Key(tom), records_of(tom)
    deeds = {key.digest("record", it[:-64]): cbor2.loads(it[2:-64])[2] for it in records}
    current, heads = min(id for id, deed in deeds.items() if deed[0] == 4), key.heads(records)
    nobodys = next(deed[1] for deed in deeds.values() if deed[0] == 0)
    # The lowest id is current. A reader ignores the last field.
    for number in range(1 << 20 if FAULT else 0):
        if key.record(records, heads, [4, nobodys, number])[0] < current:
            break
        records.pop()
    # The thief's own laptop would supersede it if it ran the honest program, so the gateway brings it.
    plant(gauge, records)
    digest = lambda node: node.status()["roster"]["digest"]
    syncs_until(gauge, lambda: all(digest(it) == digest(gauge) for it in mesh.archives), "it does not spread")
    gauge.put("level", b"1.42")

    admin.call("remove", "tom", "--yes")
    (mesh.root / "phrase").write_text(mesh.phrase)
    recover_keys = lambda: admin.call("recover", "keys", "--phrase-file", mesh.root / "phrase")
    recover_keys()
    gauge.call("sync")
    is_read = within(10, lambda: mesh.read("gauge/level").stdout == b"1.42")
    why = said(mesh.read("gauge/level"))
    recover_keys()
    setup(within(60, lambda: mesh.read("gauge/level").stdout == b"1.42"), "not even the phrase opens it")
    verdict(is_read, why)
