"""Links that carry real packets. Each machine has a network namespace, joined to a router in one more. That needs root.

The kernel limits each line's rate, and drops what crosses a cut. A process of its own, `radio.py`, delays and loses the
packets of gateways. Only open files hold the namespaces, so they end with the run, however that ends.
"""

import ctypes
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

_CLONE_NEWNET = 0x40000000
_RADIOS = "10.1.0.0/16"
# Both ends of every line have this address, so nothing needs ARP, whose table all namespaces share.
_MAC = "02:00:00:00:00:01"


class Line(NamedTuple):
    up_kbit: int
    down_kbit: int
    round_trip_ms: int = 0
    loss: float = 0


class PacketLinks:
    def __init__(self, lines):
        """Takes the `Line` of each machine, by its address. Only those from `address` with `has_radio` have delay or loss."""
        self._lines, self._router = lines, Namespace()
        self._namespaces = {address: Namespace() for address in lines}
        self._lay_lines()
        radios = {address: [line.round_trip_ms, line.loss] for address, line in lines.items() if line.round_trip_ms}
        command = [*self._router.prefix, sys.executable, Path(__file__).with_name("radio.py"), json.dumps(radios)]
        self._radio = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self._radio.stdout.readline():
            raise RuntimeError("the radio did not start")
        self._router.batch(
            "ip",
            "link set radio up txqueuelen 20000",
            "route add default dev radio table 100",
            "rule add pref 1 iif radio lookup main",
            f"rule add pref 2 from {_RADIOS} lookup 100",
            f"rule add pref 3 to {_RADIOS} lookup 100",
        )

    @staticmethod
    def address(number, has_radio):
        return f"10.{1 if has_radio else 2}.{number // 250}.{1 + number % 250}"

    def prefix(self, address):
        """What to put before a command, to run it on this machine."""
        return self._namespaces[address].prefix

    def settings(self, _address):
        return {}

    def part(self, cuts):
        """Drops every packet that has just one end in any of these lists of addresses."""
        if self._radio.poll() is not None:
            raise RuntimeError("the radio has ended")
        chains = [f":{side}-{n} -" for n in range(len(cuts)) for side in ("cut", "inside")]
        rules = [rule for n, cut in enumerate(cuts) for rule in _rules_of_cut(n, cut)]
        self._router.run("iptables-restore", lines=["*filter", *chains, *rules, "COMMIT"])

    def throttle(self, address, up_kbit=None, down_kbit=None):
        """Sets a line's rates. Those that are left out go back to what they were at the start."""
        line = self._lines[address]
        self._namespaces[address].batch("tc", _shaper("line", up_kbit or line.up_kbit))
        self._router.batch("tc", _shaper(address, down_kbit or line.down_kbit))

    def close(self):
        with self._radio:
            self._radio.kill()
        for namespace in [self._router, *self._namespaces.values()]:
            namespace.close()

    def _lay_lines(self):
        settings = ["net.ipv4.ip_forward=1", "net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0"]
        self._router.run("sysctl", *settings)
        for address, namespace in self._namespaces.items():
            self._router.batch(
                "ip",
                f"link add {address} address {_MAC} type veth peer name line address {_MAC} netns {namespace.path}",
                f"link set {address} arp off up",
                f"route add {address} dev {address}",
            )
            namespace.batch(
                "ip",
                "link set lo up",
                "link set line arp off up",
                f"address add {address} dev line",
                "route add default dev line",
            )
            self.throttle(address)


class Namespace:
    def __init__(self):
        # A thread of its own enters the namespace, and ends.
        with ThreadPoolExecutor(1) as thread:
            self._file = thread.submit(_enter_new_namespace).result()
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"
        self.prefix = ["nsenter", f"--net={self.path}"]

    def run(self, *command, lines=()):
        done = subprocess.run([*self.prefix, *command], input="\n".join([*lines, ""]), text=True, capture_output=True)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr}")

    def batch(self, tool, *lines):
        self.run(tool, "-batch", "-", lines=lines)

    def close(self):
        os.close(self._file)


def _enter_new_namespace():
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "no network namespace can be made: packet links need root")
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _rules_of_cut(n, addresses):
    yield f"-A FORWARD -j cut-{n}"
    yield from (f"-A cut-{n} -s {address} -g inside-{n}" for address in addresses)
    yield from (f"-A cut-{n} -d {address} -j DROP" for address in addresses)
    yield from (f"-A inside-{n} -d {address} -j RETURN" for address in addresses)
    yield f"-A inside-{n} -j DROP"


def _shaper(device, kbit):
    """A burst of 8 ms at the line's rate, and a queue of 200 ms, beyond which packets are dropped."""
    return f"qdisc replace dev {device} root tbf rate {kbit}kbit burst {max(kbit, 3200)} latency 200ms"
