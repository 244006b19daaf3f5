"""A SOCKS5 proxy for each machine, through which links are cut. It runs as a process of its own.

Its arguments are the machines' loopback addresses. The first line of its input lists those that send slowly.
Each later line gives every address a side.
Bytes between different sides are held silently, as by a dead link, and flow again when the sides rejoin.
"""

import asyncio
import json
import socket
import sys
from contextlib import closing, suppress
from functools import partial

PORT = 1080
SLOW_BYTES_PER_S = 256 << 10


class Links:
    def __init__(self, slow):
        self._slow, self._sides, self._changed = slow, {}, asyncio.Event()

    def arrange(self, sides):
        self._changed.set()
        self._sides, self._changed = sides, asyncio.Event()

    async def serve(self, source, reader, writer):
        with closing(writer), suppress(OSError, EOFError):
            host, port = await _request(reader, writer)
            while not self._is_joined(source, host):
                if reader.at_eof():
                    return
                await asyncio.sleep(0.25)
            far_reader, far_writer = await asyncio.open_connection(host, port)
            writer.write(b"\5\0\0\1" + bytes(6))
            up, down = self._carry(source, host, reader, far_writer), self._carry(host, source, far_reader, writer)
            await asyncio.gather(up, down)

    def _is_joined(self, one, other):
        return self._sides.get(one) == self._sides.get(other)

    async def _carry(self, one, other, reader, writer):
        with closing(writer), suppress(OSError):
            while True:
                data = await reader.read(1 << 14 if one in self._slow else 1 << 18)
                if one in self._slow:
                    await asyncio.sleep(len(data) / SLOW_BYTES_PER_S)
                while not self._is_joined(one, other):
                    await self._changed.wait()
                if not data:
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
    links = Links(set(json.loads(sys.stdin.readline())))
    for address in addresses:
        await asyncio.start_server(partial(links.serve, address), address, PORT)
    while line := await asyncio.to_thread(sys.stdin.readline):
        links.arrange(json.loads(line))
        print("arranged", flush=True)


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
