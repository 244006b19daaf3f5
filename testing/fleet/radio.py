"""The process behind `PacketLinks`: it delays and loses the packets that are routed to the device `radio`.

Each line of its input gives a machine's address, its round trip in milliseconds, the share of its packets that is
lost, and the length of the longest that passes.
It prints a line when it is ready, and for each that it has taken. It ends with its input.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import socket
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import suppress

_TUNSETIFF, _BARE_IP_PACKETS = 0x400454CA, 0x1001
_SOURCE, _DESTINATION = slice(12, 16), slice(16, 20)


def carry(device: int) -> None:
    radios: dict[bytes, tuple[float, ...]] = {}
    in_the_air: list[tuple[float, int, bytes]] = []
    serial = itertools.count()
    while True:
        wait_s = max(0, in_the_air[0][0] - time.monotonic()) if in_the_air else None
        if sys.stdin.fileno() in select.select([device, sys.stdin.fileno()], [], [], wait_s)[0]:
            if not (words := sys.stdin.readline().split()):
                return
            radios[socket.inet_aton(words[0])] = tuple(map(float, words[1:]))
            print("taken", flush=True)
        for packet in _arrived(device):
            round_trip_ms, loss, longest = radios.get(packet[_SOURCE]) or radios.get(packet[_DESTINATION], (0, 0, 1500))
            if random.random() >= loss and len(packet) <= longest:
                heapq.heappush(in_the_air, (time.monotonic() + round_trip_ms / 2000, next(serial), packet))
        while in_the_air and in_the_air[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(in_the_air)[-1])


def _arrived(device: int) -> Iterator[bytes]:
    with suppress(BlockingIOError):
        for _ in range(256):
            yield os.read(device, 2048)


def main() -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", b"radio", _BARE_IP_PACKETS))
    print("ready", flush=True)
    carry(device)


if __name__ == "__main__":
    main()
