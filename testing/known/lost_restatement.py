"""A restatement of which every copy is lost, and a second one after it."""

import socket

import cbor2

from .keys import Key, records_of
from .links import endpoint
from .mesh import Mesh, Node, alerts, image, out, restore, syncs_until
from .outcome import until
from .wire import Line


def save_after_two_restatements(mesh: Mesh, is_first_shown: bool = True) -> Node:
    """Gives a gateway that has heard of the second, and has saved `level`."""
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

    if is_first_shown:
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
    return gauge
