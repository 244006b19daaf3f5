"""A running archive is put back from a snapshot that has its memory. Since the snapshot it had signed for a write,
whose other two holders are dark. It vouches for its old disk, and a read gives the older version with exit 0, and only
a warning.

Right: the read is refused, as it is if the archive starts from the old disk alone (--control). A frozen process stands
for the snapshot here, and a process on a copy of its folder for the archive that went on. It is frozen for only
seconds, and its clock is not set, so it has nothing to tell that by.
"""

# Play: 10 s, race

import signal
import socket

from ..links import Link, endpoint, in_background
from ..mesh import Mesh, free_address, image
from ..outcome import FAULT, said, until, verdict


def forward(listener, archive):
    """Takes calls at the archive's address in the roster to wherever it listens now."""

    def connect(near):
        with near:
            far, link = socket.create_connection(endpoint(archive.address)), Link()
            in_background(link.pump, far, near, False)
            link.pump(near, far, True)

    while True:
        in_background(connect, listener.accept()[0])


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive = mesh.archives[0]
    archive.stop()
    listener, archive.address = socket.create_server(endpoint(archive.address)), free_address()
    in_background(forward, listener, archive)
    archive.start()
    gauge.put("level.csv", b"old\n", "--wait")
    archive.call("sync")

    archive.process.send_signal(signal.SIGSTOP)
    snapshot = archive.dir, archive.address, archive.process
    archive.dir, archive.address = image(archive), free_address()
    archive.start()
    gauge.put("level.csv", b"new\n", "--wait")
    for it in mesh.archives:
        it.stop(signal.SIGKILL)

    archive.dir, archive.address, archive.process = snapshot
    if FAULT:
        archive.process.send_signal(signal.SIGCONT)
    else:
        archive.stop(signal.SIGKILL)
        archive.start()
    until(lambda: archive.status()["holders"]["live"] < 2, "it does not notice that the others are dark")
    read = mesh.read("gauge/level.csv")
    verdict(read.returncode != 0 or read.stdout == b"new\n", said(read))
