"""Links through a proxy on loopback. They need no root, and lose no packets."""

import json
import random
import socket
import subprocess
import sys
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path

from . import proxy
from .links import FAST, UNHINDERED, Line, Links, Pace

_PER_NETWORK, _NETWORKS = 250, 4


class StreamLinks(Links):
    def __init__(self) -> None:
        super().__init__()
        self._claim, self._block = _claim_block()
        self._paces: dict[str, tuple[Pace, Pace]] = {}
        # In a process of its own, the proxy never waits for the harness's threads.
        command, pipe = [sys.executable, "-m", proxy.__name__], subprocess.PIPE
        self._proxy = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, cwd=Path(__file__).parents[2])

    def add(self, label: str, line: Line = FAST) -> str:
        with self._lock:
            network, host = divmod(len(self.addresses), _PER_NETWORK)
            assert label not in self.addresses and network < _NETWORKS
            second, third = self._block
            self.addresses[label] = f"127.{second}.{third + network}.{host + 1}"
            self.slow(label)
            return self.addresses[label]

    def slow(self, label: str, up: Pace = UNHINDERED, down: Pace = UNHINDERED) -> None:
        with self._lock:
            self._paces[self.addresses[label]] = up, down
            self._tell_proxy()

    def settings(self, label: str) -> dict[str, str]:
        return {"proxy": f"socks5://{self.addresses[label]}:{proxy.PORT}"}

    def loopback(self, label: str) -> str:
        return self.addresses[label]

    def inside(self, label: str) -> AbstractContextManager[None]:
        return nullcontext()

    def close(self) -> None:
        with self._proxy:
            self._proxy.kill()
        self._claim.close()

    def _apply_cuts(self) -> None:
        self._tell_proxy()

    def _tell_proxy(self) -> None:
        assert self._proxy.stdin and self._proxy.stdout
        print(json.dumps({"paces": self._paces, "cuts": self._cuts_by_address()}), file=self._proxy.stdin, flush=True)
        if not self._proxy.stdout.readline():
            raise RuntimeError("the proxy has ended")


def _claim_block() -> tuple[socket.socket, tuple[int, int]]:
    """A block of loopback addresses, which other meshes keep out of while the socket is open.

    The tests in Rust take their addresses from below 127.248.0.0.
    """
    claim, dice = socket.socket(), random.SystemRandom()
    while True:
        second, third = dice.randrange(248, 255), _NETWORKS * dice.randrange(256 // _NETWORKS)
        with suppress(OSError):
            claim.bind((f"127.{second}.{third}.254", proxy.PORT))
            return claim, (second, third)
