"""A gateway is shown a restatement ahead of its past, and every copy of that is then lost. It cannot tell that from
one that a thief is keeping from it. So it publishes nothing, even after a second restatement, until its operator
deletes the note of it.
"""

import socket

import cbor2

from ..keys import Key, records_of
from ..links import endpoint
from ..mesh import Mesh, alerts, held, image, out, restore, syncs_until
from ..outcome import expect, until, verdict
from ..wire import Line

with Mesh() as mesh:
    (gauge,), admin = mesh.usual(), mesh.admin
    mesh.enrol("analyst", ["tom"], "--admin")
    gauge.call("sync")
    (mesh.root / "phrase").write_text(mesh.phrase)
    restate = "recover", "restate", "--without", "tom", "--yes", "--phrase-file", mesh.root / "phrase"
    for archive in mesh.archives:
        archive.stop()
    laptop = image(admin)
    admin.call(*restate, "--sync-timeout", "0s")
    lost = next(it for it in records_of(admin) if cbor2.loads(it[2:-64])[2][0] == 3)
    restore(admin, laptop)

    with socket.create_server(endpoint(mesh.archives[0].address)) as listener:
        gauge.start()
        line = Line(listener.accept()[0], Key(mesh.archives[0]), False).greet()
        line.say("Removal", lost)
        until(lambda: "removal_awaited" in alerts(gauge), "the gateway does not await it")
        line.close()
    for archive in mesh.archives:
        archive.start()
    # So that the second is not the same record.
    mesh.enrol("gateway", ["spare"])
    admin.call(*restate)
    gauge.put("level", b"1.42")
    syncs_until(gauge, lambda: "tom" in out(gauge), "the second does not arrive")
    expect("removal_awaited" in alerts(gauge), "the gateway no longer waits")
    expect(not any(map(held, mesh.archives)), "the gateway has published")
    gauge.stop()
    for note in (gauge.dir / "data/files").glob("awaited-*"):
        note.unlink()
    gauge.call("sync")
    verdict(mesh.read("gauge/level").stdout == b"1.42", f"the gateway has the alerts {alerts(gauge)}")
