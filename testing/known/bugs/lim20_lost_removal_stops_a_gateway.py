"""A gateway is shown a removal ahead of its past, and every copy of that is then lost. The admin removes that laptop again.
The gateway hears of that, and still sends nothing, until the roster is restated without the admin (P6, P91).

Right: its file arrives, as it does if the gateway was never shown the first removal (--control).
"""

# Play: 25 s, race

import socket

from ..keys import Key, records_of
from ..links import endpoint
from ..mesh import Mesh, alerts, image, out, restore, syncs_until
from ..outcome import FAULT, until, verdict
from ..wire import Line

with Mesh() as mesh:
    (gauge,), admin = mesh.usual(), mesh.admin
    (tom,) = mesh.enrol("analyst", ["tom"])
    gauge.call("sync")
    remove = "remove", "tom", "--trust-nothing", "--yes"
    for archive in mesh.archives:
        archive.stop()
    laptop = image(admin)
    mesh.enrol("gateway", ["unheard"], "--sync-timeout", "0s")
    past = records_of(admin)
    admin.call(*remove, "--sync-timeout", "0s")
    lost = next(it for it in records_of(admin) if it not in past and Key(tom).id in it)
    restore(admin, laptop)

    if FAULT:
        with socket.create_server(endpoint(mesh.archives[0].address)) as listener:
            gauge.start()
            line = Line(listener.accept()[0], Key(mesh.archives[0]), False).greet()
            line.say("Removal", lost)
            until(lambda: "removal_awaited" in alerts(gauge), "the gateway does not await it")
            line.close()
    for archive in mesh.archives:
        archive.start()
    admin.call(*remove)
    gauge.put("level", b"1.42")
    syncs_until(gauge, lambda: "tom" in out(gauge), "the second does not arrive")
    gauge.call("sync", "--timeout", "10s", check=False)
    verdict(mesh.read("gauge/level").stdout == b"1.42", f"nothing arrives, with the alerts {alerts(gauge)}")
