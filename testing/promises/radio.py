"""Delays and loses the packets that are routed to the device `radio`, and hands the rest back. It ends with its input.

Its argument is JSON: for each gateway's address, the round trip in milliseconds and the share of packets that is lost.
"""

import fcntl
import heapq
import itertools
import json
import os
import random
import select
import socket
import struct
import sys
import time
from contextlib import suppress

_TUNSETIFF, _BARE_IP_PACKETS = 0x400454CA, 0x1001
_SOURCE, _DESTINATION = slice(12, 16), slice(16, 20)


def carry(device, radios):
    in_the_air, serial = [], itertools.count()
    while True:
        wait_s = max(0, in_the_air[0][0] - time.monotonic()) if in_the_air else None
        if sys.stdin in select.select([device, sys.stdin], [], [], wait_s)[0]:
            return
        for packet in _arrived(device):
            round_trip_ms, loss = radios.get(packet[_SOURCE]) or radios.get(packet[_DESTINATION], (0, 0))
            if random.random() >= loss:
                heapq.heappush(in_the_air, (time.monotonic() + round_trip_ms / 2000, next(serial), packet))
        while in_the_air and in_the_air[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(in_the_air)[-1])


def _arrived(device):
    with suppress(BlockingIOError):
        for _ in range(256):
            yield os.read(device, 2048)


def main(radios):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", b"radio", _BARE_IP_PACKETS))
    print("ready", flush=True)
    carry(device, {socket.inet_aton(address): radio for address, radio in radios.items()})


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
