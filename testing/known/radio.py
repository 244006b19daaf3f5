"""A radio that carries real packets."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import threading
import time

from .mesh import PROGRAM
from .outcome import skip_unless, until

HERE, THERE = "10.99.0.1", "10.99.0.2"


class Radio:
    """Carries real packets between this namespace and one of its own."""

    def __init__(self, bytes_per_s, round_trip_s):
        self.up, self.rate, self.delay, self.carried = False, bytes_per_s, round_trip_s / 2, 0
        self.holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        until(
            lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), "no namespace"
        )
        self.there = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        here, there = self.tun("here"), self.tun("there")
        subprocess.run(["ip", "link", "set", "there", "netns", str(self.holder.pid)], check=True)
        for prefix, name, own, other in ([], "here", HERE, THERE), (self.there, "there", THERE, HERE):
            subprocess.run([*prefix, "ip", "addr", "add", own, "peer", other, "dev", name], check=True)
            subprocess.run([*prefix, "ip", "link", "set", name, "up"], check=True)
        for ends in (here, there), (there, here):
            threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def put_behind(self, node):
        """From now on, this node's commands run at the far end."""
        node.program = node.mesh.root / f"{node.name}-behind-the-radio"
        node.program.write_text(f'#!/bin/sh\nexec {" ".join(self.there)} {PROGRAM} "$@"\n')
        node.program.chmod(0o755)

    def tun(self, name):
        skip_unless(os.path.exists("/dev/net/tun"), "there is no /dev/net/tun")
        fd = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
        return fd

    def carry(self, source, sink):
        line, free_at = collections.deque(), 0
        while True:
            wait = max(0, line[0][0] - time.monotonic()) if line else None
            if select.select([source], [], [], wait)[0]:
                packet, now = os.read(source, 2000), time.monotonic()
                if self.up and free_at < now + 16 * 1500 / self.rate:
                    free_at = max(free_at, now) + len(packet) / self.rate
                    line.append((free_at + self.delay, packet))
            while line and line[0][0] <= time.monotonic():
                packet = line.popleft()[1]
                if self.up:
                    self.carried += len(packet)
                    os.write(sink, packet)
