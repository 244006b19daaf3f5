"""Uploads have filled an archive's budget for them, as in the largest storm. Meanwhile 27 hostile archives each take
all the room that it gives them, and stay just within every bound. The bounds add up.

Right: the archive stays within 256 MiB. (--control: the uploads alone.)
"""

# Play: 20 s, race

import os
import re
import socket
from pathlib import Path

from ..keys import Key
from ..links import endpoint, in_background
from ..mesh import Mesh
from ..outcome import FAULT, verdict, within
from ..wire import Line

ROOM_KIB, PARCEL_BYTES = 256 << 10, 256 << 10


def dial(node, archive):
    return Line(socket.create_connection(endpoint(archive.address)), Key(node), True).greet()


def peak_kib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])


def upload(line):
    for lane in range(4):
        line.say("Offer", lane, [0, [0, PARCEL_BYTES]], 0)
        line.data(lane, bytes(PARCEL_BYTES - 1))


def take_room(line):
    for _ in range(6):
        line.say("Have", [[os.urandom(32), [[0, 1, None, bytes(32)]]] for _ in range(2_700)], False)
    # It reads no reply, so these fill its queue, and the rest have to wait.
    for number in range(4):
        line.say("Query", number, [5, [[os.urandom(32) for _ in range(13_000)], None]])
    for number in range(512):
        line.say("Query", number, [7, [[[[line.peer, 0, 1, bytes(32)], 0, [0, 1]]] * 128]])
    line.say("Padding", bytes(1_000_000))


with Mesh() as mesh:
    gateways = mesh.usual(gateways=[f"gauge-{n}" for n in range(40)])
    victim, liars = mesh.archives[0], mesh.enrol("archive", [f"liar-{n}" for n in range(27)])
    mesh.settle()
    uploads = [dial(gateway, victim) for gateway in gateways * 4]
    lies = [dial(liar, victim) for liar in liars if FAULT]
    for line in uploads:
        in_background(upload, line)
    for line in lies:
        in_background(take_room, line)
    within(30, lambda: peak_kib(victim) > ROOM_KIB)
    verdict(peak_kib(victim) <= ROOM_KIB, f"it took {peak_kib(victim) >> 10} MiB", is_race=FAULT)
