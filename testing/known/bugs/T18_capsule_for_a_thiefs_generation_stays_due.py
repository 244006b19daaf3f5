"""A thief has an admin's laptop and a gateway. It mints a generation that it grants to nobody, and publishes one batch
whose capsule is sealed to that. After both are removed, no analyst can show the capsule to be garbage, so every archive
lists it as "to rewrap" for good.

Right: "0 to rewrap" comes.
"""

import cbor2

from ..hostile import Thief, label
from ..keys import Key, plant, records_of
from ..mesh import Mesh, out, syncs_until
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (stolen,), (tom,) = mesh.usual(gateways=("stolen",)), mesh.enrol("analyst", ["tom"], "--admin")
    stolen.call("sync")
    key, records = Key(tom), records_of(stolen)
    if FAULT:
        deed = next(deed for deed in (cbor2.loads(it[2:-64])[2] for it in records) if deed[0] == 4)
        key.record(records, key.heads(records), deed)
        plant(stolen, records)
    has_spread = lambda: len({it.status()["roster"]["digest"] for it in [stolen, *mesh.archives]}) == 1
    syncs_until(stolen, has_spread, "the generation does not spread")
    thief = Thief(stolen, mesh.archives[0])
    thief.start_capsule(is_garbage=True)
    thief.publish((label("junk.csv"), b"junk"))
    mesh.admin.call("remove", "stolen", "tom", "--trust-nothing", "--yes")
    mesh.admin.start()
    until(lambda: all(out(it) == ["stolen", "tom"] for it in mesh.archives), "the removal does not spread")
    due = lambda: [archive.status()["access"]["to_rewrap"] for archive in mesh.archives]
    verdict(within(30, lambda: not any(due())), f'"0 to rewrap" does not come: {due()}')
