"""Only two archives of three are in reach. One answers a laptop's roll call,
and then drips a long frame in place of the answer to its question. A `get` of an id that nobody has does not end.

That breaks P14 and P113. Right: it ends within a minute, as it does if that archive answers (--control).
"""

# Play: 70 s, race, heavy

import os
import socket
import time

import cbor2

from ...fleet.machine import was_killed
from ..keys import Key
from ..links import endpoint, in_background
from ..mesh import Mesh, free_address
from ..outcome import FAULT, verdict
from ..wire import NAMES, Line


def pass_on(source, sink, may_drip):
    try:
        while True:
            frame = source._take(int.from_bytes(source._take(3), "big"))
            if may_drip and frame[0] == 0 and cbor2.loads(frame[1:])[0] == NAMES["Reply"]:
                sink._write(23, (1 << 20).to_bytes(3, "big"))
                for _ in range(500):
                    sink._write(23, bytes(2000))
                    time.sleep(0.25)
            sink.frame(frame[0], frame[1:])
    finally:
        source.close(), sink.close()


def serve(sock):
    """The liar is an honest archive behind this relay, which has everybody's keys."""
    near = Line(sock, Key(liar), False)
    far = Line(socket.create_connection(endpoint(liar.address)), keys[near.peer], True)
    in_background(pass_on, near, far, False)
    pass_on(far, near, FAULT and near.peer == Key(mesh.admin).id)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.txt", b"1.42", "--wait")
    liar, keys = mesh.archives[2], {key.id: key for key in map(Key, mesh.nodes)}
    liar.stop()
    listener, liar.address = socket.create_server(endpoint(liar.address)), free_address()
    in_background(lambda: [in_background(serve, listener.accept()[0]) for _ in iter(int, 1)])
    liar.start()
    mesh.admin.start()
    mesh.settle()
    mesh.archives[0].stop()
    time.sleep(3)
    read = mesh.admin.run("get", os.urandom(32).hex(), limit_s=60)
    verdict(not was_killed(read), "get has not ended after a minute", is_race=True)
