"""A SOCKS5 proxy for each machine, through which links are cut or slowed. It runs as a process of its own.

Its arguments are the machines' loopback addresses. Each line of its input is the state of all links: see `Proxy.arrange`.
"""

import asyncio
import json
import socket
import subprocess
import sys
from contextlib import closing, suppress
from functools import partial

PORT = 1080
SLOW_BYTES_PER_S = 256 << 10


class Proxy:
    """The process, as its owner sees it."""

    def __init__(self, addresses):
        command = [sys.executable, __file__, *addresses]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def arrange(self, sides, slow=(), down=(), far=(), apart=(), lines=None):
        """Bytes between different `sides` are held silently, as by a dead radio, and flow again when the sides rejoin.

        Addresses in `slow` send slowly. Those that are `down` have their connections closed, as by a modem that hangs up.
        So are all connections between those that are `far` and the rest, and between each pair that is `apart`.
        `lines` gives, for some addresses, the delay and the bytes a second (or None) of all that is sent to them.
        """
        sets = {"slow": list(slow), "down": list(down), "far": list(far), "apart": list(apart)}
        print(json.dumps({"sides": sides, "lines": lines or {}, **sets}), file=self._process.stdin, flush=True)
        if not self._process.stdout.readline():
            raise RuntimeError("the proxy has ended")

    def close(self):
        with self._process:
            self._process.kill()


class Links:
    def __init__(self):
        self._sides, self._slow, self._down, self._far = {}, set(), set(), set()
        self._apart, self._lines = [], {}
        self._changed, self._open = asyncio.Event(), {}

    def arrange(self, sides, slow, down, far, apart, lines):
        self._changed.set()
        self._sides, self._slow, self._down, self._changed = sides, set(slow), set(down), asyncio.Event()
        self._far, self._apart, self._lines = set(far), [set(pair) for pair in apart], lines
        for writer, ends in self._open.items():
            if self._is_refused(*ends):
                writer.transport.abort()

    async def serve(self, source, reader, writer):
        with closing(writer), suppress(OSError, EOFError):
            host, port = await _request(reader, writer)
            self._open[writer] = source, host
            if not self._is_refused(source, host):
                await self._connect(source, host, port, reader, writer)
        self._open.pop(writer, None)

    async def _connect(self, source, host, port, reader, writer):
        while not self._is_joined(source, host):
            if reader.at_eof():
                return
            await asyncio.sleep(0.25)
        far_reader, far_writer = await asyncio.open_connection(host, port)
        writer.write(b"\5\0\0\1" + bytes(6))
        await asyncio.gather(
            self._carry(source, host, reader, far_writer), self._carry(host, source, far_reader, writer)
        )

    def _is_refused(self, one, other):
        is_parted = (one in self._far) != (other in self._far) or {one, other} in self._apart
        return one in self._down or other in self._down or is_parted

    def _is_joined(self, one, other):
        return self._sides.get(one) == self._sides.get(other)

    def _line(self, address):
        return self._lines.get(address, (0, None))

    async def _pass_along(self, address, length):
        delay_s, bytes_per_s = self._line(address)
        await asyncio.sleep(delay_s + (length / bytes_per_s if bytes_per_s else 0))

    async def _carry(self, one, other, reader, writer):
        with closing(writer), suppress(OSError):
            while True:
                data = await reader.read(1 << 14 if one in self._slow or self._line(other)[1] else 1 << 18)
                if one in self._slow:
                    await asyncio.sleep(len(data) / SLOW_BYTES_PER_S)
                if other in self._lines:
                    await self._pass_along(other, len(data))
                while not self._is_joined(one, other):
                    await self._changed.wait()
                if not data or self._is_refused(one, other):
                    return
                writer.write(data)
                await writer.drain()


async def _request(reader, writer):
    _, methods = await reader.readexactly(2)
    await reader.readexactly(methods)
    writer.write(b"\5\0")
    if (await reader.readexactly(4))[3] == 1:
        host = socket.inet_ntoa(await reader.readexactly(4))
    else:
        host = (await reader.readexactly((await reader.readexactly(1))[0])).decode()
    return host, int.from_bytes(await reader.readexactly(2), "big")


async def main(addresses):
    links = Links()
    for address in addresses:
        await asyncio.start_server(partial(links.serve, address), address, PORT)
    while line := await asyncio.to_thread(sys.stdin.readline):
        links.arrange(**json.loads(line))
        print("arranged", flush=True)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
