"""A stranger who can reach the dashboard's port holds all its connections, with no credentials, and opens another for
each that is closed. `/healthz` then answers nobody else.

Right: one address gets only a share of the connections.
"""

import socket
import threading
import time
from contextlib import suppress

from ..links import endpoint, in_background
from ..mesh import Mesh, free_address
from ..outcome import FAULT, until, verdict

STRANGERS = 400 if FAULT else 1


def occupy(address):
    while True:
        with suppress(OSError), socket.create_connection(address, source_address=("127.0.0.2", 0)) as connection:
            connection.sendall(b"GET /healthz HTTP/1.1\r\n")
            connected.release()
            connection.recv(1)
        time.sleep(0.1)


def is_answered(address):
    with suppress(OSError), socket.create_connection(address, timeout=10) as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        return connection.recv(4) == b"HTTP"


with Mesh() as mesh:
    mesh.usual()
    dashboard, connected = free_address(), threading.Semaphore(0)
    mesh.archives[0].restart("--http", dashboard)
    until(lambda: is_answered(endpoint(dashboard)), "the dashboard does not answer")
    for _ in range(STRANGERS):
        in_background(occupy, endpoint(dashboard))
    for _ in range(min(STRANGERS, 100)):
        connected.acquire()
    time.sleep(2)
    answers = sum(bool(is_answered(endpoint(dashboard))) for _ in range(3))
    verdict(answers == 3, f"{answers} of 3 checks from another address are answered within 10 s", is_race=True)
