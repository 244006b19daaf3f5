"""A gateway is shown a restatement ahead of its past, and every copy of that is then lost. The admin restates again, but
the gateway goes on awaiting the first, and publishes nothing until somebody deletes a file on it. That breaks "a
restatement ends a thief's outage with no field visit".

Right: it publishes once it has the second restatement.
"""

import socket

import cbor2

from ..keys import Key, records_of
from ..links import endpoint
from ..mesh import Mesh, alerts, image, out, restore
from ..outcome import FAULT, until, verdict, within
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
        if FAULT:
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
    until(lambda: gauge.call("sync", "--timeout", "2s", check=False) and "tom" in out(gauge), "the second does not arrive")
    is_read = within(15, lambda: mesh.read("gauge/level").stdout == b"1.42")
    verdict(is_read, f"the gateway publishes nothing, and has the alerts {alerts(gauge)}")
