"""An archive signs for a write that only one other has. Within 2 s it loses its disk, starts, and becomes whole from the rest,
while its old connection shows no sign of that. A third archive then signs, and the old receipt counts with that one.

Right: the write is not called replicated, or a read with two archives dark finds it.
"""

import signal
import subprocess
import threading
import time

from ..links import Firewall, endpoint, hang_up
from ..mesh import Mesh, held, wipe
from ..outcome import FAULT, said, until, verdict, within

moving = {}


class Stalling(Firewall):
    """While its event in `moving` is clear, nothing passes between two archives, not even the end of a connection."""

    def __init__(self, owner):
        super().__init__(everyone)
        self.owner = owner
        self.guard(owner)

    def pump(self, source, sink, is_upwards):
        address = (sink if is_upwards else source).getpeername()
        event = line(self.owner, next(it for it in everyone if endpoint(it.address) == address))
        try:
            while (data := source.recv(1 << 16)) and event.wait():
                sink.sendall(data)
        finally:
            event.wait()
            hang_up(source, sink)


def line(*ends):
    return moving[frozenset(ends)]


def link(*pairs):
    for node in everyone:
        walls[node].allow([it for it in everyone if {it, node} in map(set, pairs)])


def soon(condition):
    """`until` would sleep through much of the 2 s."""
    deadline = time.monotonic() + 2
    while not condition() and time.monotonic() < deadline:
        pass


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    first, signer, third, other = everyone = mesh.archives
    for one in everyone:
        for another in everyone:
            moving.setdefault(frozenset((one, another)), threading.Event()).set()
    walls = {node: Stalling(node) for node in everyone}
    for archive in everyone:
        archive.restart()
    mesh.settle()
    Firewall([first]).guard(gauge)
    gauge.start()
    gauge.put("level.csv", b"old\n", "--wait")
    until(lambda: all(held(it) == 1 for it in everyone), "the first version does not spread")
    link((first, signer), (first, third), (third, other))
    line(first, third).clear()

    put = subprocess.Popen(gauge.command("put", "--wait", "--name", "level.csv", "-"), stdin=subprocess.PIPE)
    put.stdin.write(b"new\n")
    put.stdin.close()
    soon(lambda: held(signer) == 2)
    time.sleep(0.1)
    line(first, signer).clear()
    if FAULT:
        signer.stop(signal.SIGKILL)
        wipe(signer)
        link((first, signer), (first, third), (third, other), (signer, third), (signer, other))
        signer.start()
        soon(lambda: (it := signer.status())["state"] == "ready" and it["objects"]["held"] == 1)
        time.sleep(0.2)
    link((first, signer), (first, third), (signer, other))
    line(first, third).set()
    is_replicated = within(15, lambda: put.poll() == 0)
    first.stop(signal.SIGKILL)
    third.stop(signal.SIGKILL)
    read = mesh.read("gauge/level.csv")
    put.kill()
    is_right = not is_replicated or read.returncode or read.stdout == b"new\n"
    verdict(is_right, f"the write is called replicated, and a read gives {said(read)}", is_race=FAULT)
