"""Links through a proxy on loopback, which need no root. They can be cut or slow, but have no delay and lose nothing."""

import random
import socket
from contextlib import suppress

from ..nodes import proxy


class StreamLinks:
    def __init__(self, count):
        self._claim, self.addresses = _claim_addresses(count)
        self._proxy, self.slow = proxy.Proxy(self.addresses), []

    def prefix(self, _address):
        return []

    def settings(self, address):
        return {"proxy": f"socks5://{address}:{proxy.PORT}"}

    def part(self, cuts):
        """Holds back the bytes of every connection that has just one end in any of these lists of addresses."""
        sides = {at: sum(1 << n for n, cut in enumerate(cuts) if at in cut) for at in self.addresses}
        self._proxy.arrange(sides, slow=self.slow)

    def close(self):
        self._proxy.close()
        self._claim.close()


def _claim_addresses(count):
    """A loopback address of its own keeps each machine's ports free across restarts.

    Gives a socket, which keeps other runs out of this block of addresses while it is open, and the addresses.
    """
    claim = socket.socket()
    while True:
        second, third = random.randrange(1, 240), 16 * random.randrange(16)
        with suppress(OSError):
            claim.bind((f"127.{second}.{third}.254", 7411))
            return claim, [f"127.{second}.{third + number // 250}.{1 + number % 250}" for number in range(count)]
