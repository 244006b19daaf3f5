"""The process behind `StreamLinks`: a SOCKS5 proxy on each machine's address.

Each line of its input is the state of all links, and it prints a line when that has taken effect.
"""

import asyncio
import json
import socket
import sys
from asyncio import StreamReader, StreamWriter
from contextlib import closing, suppress
from functools import partial
from typing import Any

from .links import UNHINDERED, Cut, How, Pace

PORT = 1080
_SLOW_CHUNK, _FAST_CHUNK = 1 << 14, 1 << 18


class Proxy:
    def __init__(self) -> None:
        self._cuts: list[Cut] = []
        self._up: dict[str, Pace] = {}
        self._down: dict[str, Pace] = {}
        self._open: dict[StreamWriter, tuple[str, str]] = {}
        self._changed = asyncio.Event()

    async def arrange(self, paces: dict[str, list[Any]], cuts: list[Any]) -> None:
        for address, (up, down) in paces.items():
            if address not in self._up:
                await asyncio.start_server(partial(self._serve, address), address, PORT)
            self._up[address], self._down[address] = Pace(*up), Pace(*down)
        self._cuts = [Cut(*cut) for cut in cuts]
        self._changed.set()
        self._changed = asyncio.Event()
        for writer, ends in self._open.items():
            if self._state(*ends) == "reset":
                writer.transport.abort()

    def _state(self, one: str, other: str) -> How | None:
        hows = {cut.how for cut in self._cuts if cut.parts(one, other)}
        return "reset" if "reset" in hows else "hang" if hows else None

    async def _serve(self, source: str, reader: StreamReader, writer: StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError):
            host, port = await _request(reader, writer)
            self._open[writer] = source, host
            while self._state(source, host) == "hang" and not reader.at_eof():
                await asyncio.sleep(0.1)
            if host.startswith("127.") and not self._state(source, host):
                far_reader, far_writer = await asyncio.open_connection(host, port)
                writer.write(b"\5\0\0\1" + bytes(6))
                there = self._carry(source, host, reader, far_writer)
                await asyncio.gather(there, self._carry(host, source, far_reader, writer))
        self._open.pop(writer, None)

    def _paces(self, source: str, sink: str) -> list[Pace]:
        paces = self._up.get(source, UNHINDERED), self._down.get(sink, UNHINDERED)
        return [pace for pace in paces if pace != UNHINDERED]

    async def _carry(self, source: str, sink: str, reader: StreamReader, writer: StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            while True:
                is_slow = any(pace.bytes_per_s for pace in self._paces(source, sink))
                most = _SLOW_CHUNK if is_slow else _FAST_CHUNK
                data = await reader.read(most)
                # A whole chunk has more behind it, and only the last of a burst is delayed.
                is_last = len(data) < most
                for bytes_per_s, delay_s in self._paces(source, sink):
                    await asyncio.sleep((len(data) / bytes_per_s if bytes_per_s else 0) + delay_s * is_last)
                while self._state(source, sink) == "hang":
                    await self._changed.wait()
                if not data or self._state(source, sink):
                    return
                writer.write(data)
                await writer.drain()


async def _request(reader: StreamReader, writer: StreamWriter) -> tuple[str, int]:
    _, methods = await reader.readexactly(2)
    await reader.readexactly(methods)
    writer.write(b"\5\0")
    if (await reader.readexactly(4))[3] == 1:
        host = socket.inet_ntoa(await reader.readexactly(4))
    else:
        host = (await reader.readexactly((await reader.readexactly(1))[0])).decode()
    return host, int.from_bytes(await reader.readexactly(2), "big")


async def main() -> None:
    proxy = Proxy()
    while line := await asyncio.to_thread(sys.stdin.readline):
        await proxy.arrange(**json.loads(line))
        print("arranged", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
