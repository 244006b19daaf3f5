"""A thief with an admin's laptop mints a generation, and grants it to nobody. A gateway saves a file under it, and is
off while an admin runs `recover keys`. When it comes back, a read of that file fails and names the cure, which
opens it.
"""

import cbor2

from ..keys import Key, plant, records_of
from ..mesh import Mesh, syncs_until
from ..outcome import PATIENCE_S, expect, said, verdict, within


def digest(node):
    return node.status()["roster"]["digest"]


with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    key, records = Key(tom), records_of(tom)
    deeds = {key.digest("record", it[:-64]): cbor2.loads(it[2:-64])[2] for it in records}
    current, heads = min(id for id, deed in deeds.items() if deed[0] == 4), key.heads(records)
    nobodys = next(deed[1] for deed in deeds.values() if deed[0] == 0)
    # The lowest id is current. A reader ignores the last field.
    for number in range(1 << 20):
        if key.record(records, heads, [4, nobodys, number])[0] < current:
            break
        records.pop()
    # The thief's own laptop would supersede it if it ran the honest program, so the gateway brings it.
    plant(gauge, records)
    syncs_until(gauge, lambda: all(digest(it) == digest(gauge) for it in mesh.archives), "it does not spread")
    gauge.put("level", b"1.42")

    admin.call("remove", "tom", "--yes")
    (mesh.root / "phrase").write_text(mesh.phrase)
    recover_keys = "recover", "keys", "--phrase-file", mesh.root / "phrase"
    admin.call(*recover_keys)
    gauge.call("sync")
    run = mesh.read("gauge/level")
    expect(run.returncode != 0 and b"recover keys" in run.stderr, said(run))
    admin.call(*recover_keys)
    verdict(within(PATIENCE_S, lambda: mesh.read("gauge/level").stdout == b"1.42"), "not even the phrase opens it")
