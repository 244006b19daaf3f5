"""How long `put --wait` takes while one archive dies, freezes, flaps or half works, or laptops read much.

    python3 -m testing.drivers.one_failure [--copies 4] [TROUBLE...]

It needs root and iptables, since every machine has a network namespace. Each trouble gets a new mesh. Loggers save all
the time, and writes that wait come at random times. The archive with the most gateways is the one that fails.
Afterwards a laptop reads everything back. It exits with 1 if a write failed, or was read back wrong.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from testing.drivers.common.node import Node, admit
from testing.drivers.common.shaper import Shaper
from testing.drivers.common.steps import exit_on_sigterm
from testing.drivers.common.waiting import side_by_side, wait_until
from testing.drivers.cores.mesh import tar_members

RELEASE = Path(__file__).resolve().parents[2] / "target" / "release"
PORT = 14_900
ARCHIVE_LINK = (0.005, 100_000_000, "queue=200ms")
CLIENT_LINK = (0.035, 100_000_000)
GATEWAYS = 8
WRITES_PER_S = 16
ROWS_PER_S = 5
CALM_S, TROUBLE_S, AFTER_S = 4, 12, 3
FLAP_S = 2
READERS = 20
LARGE_BYTES = 40_000_000


class Machine(Node):
    def __init__(self, options: argparse.Namespace, folder: Path, number: int, shaper: Shaper) -> None:
        super().__init__(options.program, folder)
        self.number, (self.ip, namespace) = number, shaper.namespaces[number]
        self.enter = ["nsenter", f"--net={namespace}"]

    def command(self, *arguments: object) -> list[str]:
        return [*self.enter, *super().command(*arguments)]

    def inside(self, line: str) -> str:
        return subprocess.run([*self.enter, *line.split()], check=True, capture_output=True, text=True).stdout

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)


class Mesh:
    def __init__(self, options: argparse.Namespace, root: Path, laptops: int, cleanup: ExitStack) -> None:
        counts = {"archive": options.archives, "gateway": GATEWAYS, "analyst": laptops}
        names = [f"{role}-{number}" for role, count in counts.items() for number in range(count)]
        links = [ARCHIVE_LINK if name.startswith("archive") else CLIENT_LINK for name in names]
        self.root, self.shaper = root, cleanup.enter_context(closing(Shaper(options.shaper, links, packets=True)))
        self.shaper.up()
        machines = [Machine(options, root / name, number, self.shaper) for number, name in enumerate(names)]
        cleanup.callback(side_by_side, lambda it: it.signal(signal.SIGKILL), machines)
        self.archives, self.gateways, self.laptops = ([it for it in machines if role in it.name] for role in counts)
        founder = self.laptops[0]
        founder.output("init", "--name", founder.name)
        self.enrol("archive", [(it, ["--address", f"{it.ip}:{PORT}", "--room", "100GB"]) for it in self.archives])
        if not founder.sync(60):
            raise TimeoutError("the archives did not take the roster")
        if options.copies:
            founder.output("copies", options.copies, "--yes")
        self.enrol("gateway", [(it, []) for it in self.gateways])
        if laptops > 1:
            self.enrol("analyst", [(it, []) for it in self.laptops[1:]])
        wait_until("the archives", lambda: all(it.status()["state"] == "ready" for it in self.archives))
        side_by_side(lambda it: it.output("put", "--wait", "--name", "first", "-"), self.gateways)

    def enrol(self, role: str, newcomers: list[tuple[Machine, list[str]]]) -> None:
        ticket = self.root / f"{role}.ticket"
        admit(self.laptops[0], role, newcomers, ticket, *(["--sync-timeout", "0s"] if role == "archive" else []))
        side_by_side(lambda it: it[0].output("join", ticket), newcomers)
        side_by_side(lambda it: it[0].start(self.root / f"{it[0].name}.log"), newcomers)

    def busiest(self) -> Machine:
        peers = "".join(it.inside("ss -Htn state established") for it in self.gateways)
        return max(self.archives, key=lambda it: peers.count(f"{it.ip}:{PORT}"))


def signalled(number: int) -> Callable[[Mesh, Machine], None]:
    def trouble(_: Mesh, victim: Machine) -> None:
        victim.signal(number)
        time.sleep(TROUBLE_S)
        victim.signal(signal.SIGCONT)

    return trouble


def dropping(rules: Callable[[Mesh], list[str]]) -> Callable[[Mesh, Machine], None]:
    def trouble(mesh: Mesh, victim: Machine) -> None:
        for rule in rules(mesh):
            victim.inside(f"iptables -w -A {rule} -j DROP")
        time.sleep(TROUBLE_S)
        victim.inside("iptables -w -F")

    return trouble


def flap(mesh: Mesh, victim: Machine) -> None:
    for _ in range(TROUBLE_S // (2 * FLAP_S)):
        for change in mesh.shaper.down, mesh.shaper.up:
            change(victim.number)
            time.sleep(FLAP_S)


def read_much(mesh: Mesh, _: Machine) -> None:
    began, large = time.monotonic(), (mesh.root / "large").read_bytes()
    if not all(side_by_side(lambda it: it.output("get", "gateway-0/large") == large, mesh.laptops[1:])):
        raise RuntimeError("a large read was wrong")
    print(f"the last large read took {time.monotonic() - began:.1f} s")


def among_archives(mesh: Mesh) -> list[str]:
    addresses = ",".join(it.ip for it in mesh.archives)
    return [f"INPUT -s {addresses}", f"OUTPUT -d {addresses}"]


TROUBLES = {
    "killed": signalled(signal.SIGKILL),
    "frozen": signalled(signal.SIGSTOP),
    "silent": dropping(lambda _: ["INPUT", "OUTPUT"]),
    "deaf": dropping(lambda _: ["INPUT"]),
    "clients-only": dropping(among_archives),
    "no-large-packets": dropping(lambda _: [f"{chain} -m length --length 600:" for chain in ("INPUT", "OUTPUT")]),
    "flapping": flap,
    "large-reads": read_much,
}


class Write(NamedTuple):
    name: str
    body: bytes
    due: float
    took_s: float
    is_confirmed: bool


def write(gateway: Machine, name: str, due: float) -> Write:
    body = os.urandom(200)
    command = ["timeout", "90", *gateway.command("put", "--wait", "--name", name, "-")]
    done = subprocess.run(command, input=body, capture_output=True)
    return Write(f"{gateway.name}/{name}", body, due, time.monotonic() - due, done.returncode == 0)


def log_rows(gateway: Machine, is_over: Callable[[], bool]) -> None:
    command = gateway.command("put", "--tar", "-")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as put:
        assert put.stdin
        for number in range(sys.maxsize):
            if is_over():
                break
            put.stdin.write(tar_members(number, [os.urandom(60)]))
            put.stdin.flush()
            time.sleep(1 / ROWS_PER_S)
        put.stdin.write(bytes(1024))


def play(trouble: str, mesh: Mesh) -> bool:
    """Prints the waits, and says whether every write was confirmed and read back."""
    if trouble == "large-reads":
        (mesh.root / "large").write_bytes(os.urandom(LARGE_BYTES))
        mesh.gateways[0].output("put", "--wait", "--name", "large", mesh.root / "large")
        wait_until("the copies", lambda: all(it.status()["objects"]["held"] > GATEWAYS for it in mesh.archives))

    def cause() -> tuple[float, float]:
        time.sleep(CALM_S)
        victim, began = mesh.busiest(), time.monotonic()
        print(f"{trouble}: {victim.name} at {clock(began)}", file=sys.stderr)
        TROUBLES[trouble](mesh, victim)
        ended = time.monotonic()
        time.sleep(AFTER_S)
        return began, ended

    with ThreadPoolExecutor(1000) as pool:
        caused, due = pool.submit(cause), time.monotonic()
        pending: list[Future[Write]] = []
        loggers = [pool.submit(log_rows, it, caused.done) for it in mesh.gateways[::2]]
        while not caused.done():
            due += random.expovariate(WRITES_PER_S)
            time.sleep(max(0, due - time.monotonic()))
            pending.append(pool.submit(write, random.choice(mesh.gateways), f"write-{len(pending)}", due))
        (began, ended), writes = caused.result(), [it.result() for it in pending]
        for logger in loggers:
            logger.result()

    copies = mesh.root / "copies"
    for gateway in mesh.gateways:
        mesh.laptops[0].output("get", "-r", f"{gateway.name}/", "-o", copies)
    failed = sum(not it.is_confirmed for it in writes)
    wrong = sum(it.is_confirmed and (copies / it.name).read_bytes() != it.body for it in writes)
    before = spread([it.took_s for it in writes if it.due + it.took_s < began])
    during = spread([it.took_s for it in writes if it.due + it.took_s >= began and it.due < ended])
    for it in sorted(writes, key=lambda it: -it.took_s)[:3]:
        print(f"{trouble}: {it.name} took {it.took_s:.2f} s from {clock(it.due)}", file=sys.stderr)
    print(f"{trouble:17} before {before}  during {during}  {failed} failed, {wrong} wrong", flush=True)
    return not failed and not wrong


def clock(moment: float) -> str:
    """As the nodes' logs have it."""
    return datetime.fromtimestamp(time.time() - time.monotonic() + moment, UTC).time().isoformat("milliseconds")


def spread(seconds: list[float]) -> str:
    """The median, the p99 and the longest."""
    ranked = sorted(seconds)
    return "/".join(f"{ranked[int(share * (len(ranked) - 1))]:.2f}" for share in (0.5, 0.99, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("troubles", nargs="*", metavar="TROUBLE", help=f"any of {', '.join(TROUBLES)}")
    parser.add_argument("--program", type=lambda it: Path(it).resolve(), default=RELEASE / "blindmesh")
    parser.add_argument("--shaper", default=RELEASE / "blindmesh-shaper")
    parser.add_argument("--archives", type=int, default=7)
    parser.add_argument("--copies", type=int, help="give each archive a share")
    parser.add_argument("--at-once", type=int, default=1, help="how many meshes run side by side")
    parser.add_argument("--keep", type=Path, help="a new folder, in which to leave the nodes' logs")
    options = parser.parse_args()
    if unknown := set(options.troubles) - set(TROUBLES):
        parser.error(f"there is no trouble {unknown.pop()}")
    exit_on_sigterm(1)

    def run(trouble: str) -> bool:
        with ExitStack() as cleanup:
            root = options.keep / trouble if options.keep else Path(cleanup.enter_context(TemporaryDirectory()))
            root.mkdir(parents=True, exist_ok=True)
            return play(trouble, Mesh(options, root, 1 + READERS * (trouble == "large-reads"), cleanup))

    sys.exit(not all(side_by_side(run, options.troubles or TROUBLES, options.at_once)))


if __name__ == "__main__":
    main()
