"""An honest archive that was admitted after a thief's seventy is the only one in a gateway's reach that knows of the
thief's removal. The thief's cut every call, and the radio cuts the gateway's first two to the honest one. The next comes
24 syncs later. That breaks "a gateway that can reach one honest archive learns of a removal within 25 syncs".

Right: it hears within 25.
"""

# Play: 90 s, steady

import contextlib
import socket
import threading
import time

from ..keys import Key
from ..links import Firewall, endpoint, hang_up
from ..mesh import Mesh, free_address, knows, out, syncs_until
from ..outcome import FAULT, verdict
from ..wire import Line

THIEFS, PROMISED_SYNCS = 70, 25


class Radio(Firewall):
    """It cuts so many calls to one port, once the other end has said its part of the handshake."""

    port, cuts = None, 0

    def pump(self, source, sink, is_upwards):
        if is_upwards or not self.cuts or source.getpeername()[1] != self.port:
            return super().pump(source, sink, is_upwards)
        self.cuts -= 1
        sink.sendall(source.recv(1 << 16))
        time.sleep(0.5)
        hang_up(source, sink)


def cut_every_call(listener, key):
    while True:
        with listener.accept()[0] as caller, contextlib.suppress(OSError, EOFError), Line(caller, key, False).file:
            time.sleep(0.1)


with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    near, requests = mesh.archives, mesh.root / "thiefs"
    thiefs = []
    with open(requests, "w") as file:
        for name in (f"x{number}" for number in range(THIEFS)):
            thiefs.append((node := mesh.node(name), address := free_address()))
            words = "request", "--role", "archive", "--name", name, "--address", address
            print(node.lines(*words)[0]["request"], file=file)
    tom.call("admit", "--role", "archive", "--out", mesh.root / "ticket", requests)
    syncs_until(admin, lambda: len(admin.lines("members")) > THIEFS, "the admission does not spread")
    (far,) = mesh.enrol("archive", ["far"])
    syncs_until(admin, lambda: all(knows(it, "far") for it in near), "the honest admission does not spread")

    # The three that the gateway uses are parted from the new one, and from the admin.
    Firewall(near).guard(*near)
    Firewall([far]).guard(far, admin)
    for node, address in thiefs:
        node.call("join", mesh.root / "ticket")
        node.address = address
    radio = Radio([*near, far, *(node for node, _ in thiefs)]).guard(gauge)
    for node, address in thiefs:
        threading.Thread(target=cut_every_call, args=(socket.create_server(endpoint(address)), Key(node)), daemon=True).start()
    for archive in near:
        archive.restart()
    gauge.start()
    syncs_until(gauge, lambda: knows(gauge, "far"), "the gateway does not hear of the honest archive")
    for _ in range(PROMISED_SYNCS):
        gauge.call("sync")
    radio.port, radio.cuts = endpoint(far.address)[1], 2 if FAULT else 0
    far.start()
    admin.call("remove", "tom", "--yes")
    syncs_until(admin, lambda: "tom" in out(far), "the removal does not reach the new archive")
    for _ in range(PROMISED_SYNCS):
        gauge.call("sync")
    verdict("tom" in out(gauge), f"the gateway has not heard after {PROMISED_SYNCS} syncs", is_race=True)
