"""Links that carry real packets. Each machine has a network namespace, joined to a router in one more. That needs root.

The kernel limits each line's rate, and drops what crosses a cut, so every cut hangs. `radio.py` delays and loses
packets. Only open files hold the namespaces, so they end with the run, however that ends.
"""

import ctypes
import os
import subprocess
import sys
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from .links import FAST, UNHINDERED, Cut, Line, Links, Pace

_CLONE_NEWNET = 0x40000000
_OWN_NAMESPACE = "/proc/thread-self/ns/net"
_RADIOS = "10.1.0.0/16"
# Both ends of every line have this address, so nothing needs ARP, whose table all namespaces share.
_MAC = "02:00:00:00:00:01"

_libc = ctypes.CDLL(None, use_errno=True)


class PacketLinks(Links):
    def __init__(self) -> None:
        super().__init__()
        self._router = Namespace()
        self._namespaces: dict[str, Namespace] = {}
        self._lines: dict[str, Line] = {}
        filters = ["net.ipv4.conf.all.rp_filter=0", "net.ipv4.conf.default.rp_filter=0"]
        self._router.run("sysctl", "net.ipv4.ip_forward=1", *filters)
        with self._router.entered():
            command, pipe = [sys.executable, str(Path(__file__).with_name("radio.py"))], subprocess.PIPE
            self._radio = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self._await_radio()
        self._router.batch(
            "ip",
            "link set radio addrgenmode none",
            "link set radio up txqueuelen 20000",
            "route add default dev radio table 100",
            "rule add pref 1 iif radio lookup main",
            f"rule add pref 2 from {_RADIOS} lookup 100",
            f"rule add pref 3 to {_RADIOS} lookup 100",
        )

    def add(self, label: str, line: Line = FAST) -> str:
        with self._lock:
            assert label not in self.addresses
            has_radio, (network, host) = line.round_trip_ms or line.loss, divmod(len(self.addresses), 250)
            address = self.addresses[label] = f"10.{1 if has_radio else 2}.{network}.{host + 1}"
            self._namespaces[label], self._lines[label] = Namespace(), line
            if has_radio:
                self.retune(label, line)
            self._lay_line(address, self._namespaces[label])
            self.slow(label)
            return address

    def slow(self, label: str, up: Pace = UNHINDERED, down: Pace = UNHINDERED) -> None:
        """A line keeps the round trip that it was made with."""
        line = self._lines[label]
        self._namespaces[label].batch("tc", _shaper("line", up, line.up_kbit))
        self._router.batch("tc", _shaper(self.addresses[label], down, line.down_kbit))

    def retune(self, label: str, line: Line) -> None:
        """Changes how a line that was made with a round trip delays and loses packets."""
        habits = line.round_trip_ms, line.loss, line.longest_packet
        print(self.addresses[label], *habits, file=self._radio.stdin, flush=True)
        self._await_radio()

    def billed_bytes(self) -> int:
        """The IP bytes that all radios have been given to carry, both ways, which is what a carrier counts."""
        with self._router.entered():
            lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        return int(next(line for line in lines if "radio:" in line).partition(":")[2].split()[8])

    def settings(self, label: str) -> dict[str, str]:
        return {}

    def loopback(self, label: str) -> str:
        return "127.0.0.1"

    def inside(self, label: str) -> AbstractContextManager[None]:
        return self._namespaces[label].entered()

    def close(self) -> None:
        with self._radio:
            self._radio.kill()
        for namespace in [self._router, *self._namespaces.values()]:
            namespace.close()

    def _apply_cuts(self) -> None:
        if self._radio.poll() is not None:
            raise RuntimeError("the radio has ended")
        cuts = self._cuts_by_address()
        chains = [f":{chain}-{n} -" for n in range(len(cuts)) for chain in ("cut", "from", "to")]
        rules = [rule for n, cut in enumerate(cuts) for rule in _rules(n, cut)]
        self._router.run("iptables-restore", lines=["*filter", *chains, *rules, "COMMIT"])

    def _await_radio(self) -> None:
        if not (self._radio.stdout and self._radio.stdout.readline()):
            raise RuntimeError("the radio has ended")

    def _lay_line(self, address: str, namespace: "Namespace") -> None:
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


class Namespace:
    def __init__(self) -> None:
        # A thread of its own enters the namespace, and ends.
        with ThreadPoolExecutor(1) as thread:
            self._file = thread.submit(_enter_new_namespace).result()
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"

    @contextmanager
    def entered(self) -> Iterator[None]:
        with open(_OWN_NAMESPACE) as before:
            _enter(self._file)
            try:
                yield
            finally:
                _enter(before.fileno())

    def run(self, *command: str, lines: Iterable[str] = ()) -> None:
        with self.entered():
            done = subprocess.run(command, input="\n".join([*lines, ""]), text=True, capture_output=True)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr}")

    def batch(self, tool: str, *lines: str) -> None:
        self.run(tool, "-batch", "-", lines=lines)

    def close(self) -> None:
        os.close(self._file)


def _enter_new_namespace() -> int:
    if _libc.unshare(_CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "no network namespace can be made: packet links need root")
    return os.open(_OWN_NAMESPACE, os.O_RDONLY)


def _enter(namespace: int) -> None:
    if _libc.setns(namespace, _CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "a network namespace cannot be entered")


def _rules(n: int, cut: Cut) -> Iterator[str]:
    """Packets that leave the cut's side go through one chain, and the rest of those that are sent to it another."""
    yield f"-A FORWARD -j cut-{n}"
    yield from (f"-A cut-{n} -s {address} -g from-{n}" for address in cut.side)
    yield from (f"-A cut-{n} -d {address} -g to-{n}" for address in cut.side)
    if cut.others is None:
        yield from (f"-A from-{n} -d {address} -j RETURN" for address in cut.side)
        yield from (f"-A from-{n} -j DROP", f"-A to-{n} -j DROP")
    else:
        yield from (f"-A from-{n} -d {address} -j DROP" for address in cut.others)
        yield from (f"-A to-{n} -s {address} -j DROP" for address in cut.others)


def _shaper(device: str, pace: Pace, usual_kbit: int) -> str:
    """A burst of 8 ms at the line's rate, and a queue of 200 ms, beyond which packets are dropped."""
    kbit = min(usual_kbit, round(pace.bytes_per_s / 125)) if pace.bytes_per_s else usual_kbit
    return f"qdisc replace dev {device} root tbf rate {kbit}kbit burst {max(kbit, 3200)} latency 200ms"
