#!/usr/bin/env python3
"""What a national fleet's churn costs real processes, year by year. docs/GROWTH.md has the results.

    cargo build --release -p blindmesh -p blindmesh-roster --bin blindmesh --example age
    python3 -m testing.drivers.ageing --csv ageing.csv

Three archives, an admin and two gateways run on loopback. The rest of the fleet is only keys: `age` signs each year's
records as its admins would. One gateway runs throughout, and the other wakes once a year. Bytes are what a gateway
counts on its link, both ways, beyond those of a usual visit. It begins with a real replacement, and ends with a theft.
"""

import argparse
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from testing.drivers.common import table
from testing.drivers.common.node import Node, admit, free_ports
from testing.drivers.common.usage import peak_rss_mib
from testing.drivers.common.waiting import wait_until

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S = 600
WORN_BATCHES = 140


class Mesh:
    def __init__(self, options: argparse.Namespace, root: Path, cleanup: ExitStack) -> None:
        def node(name: str) -> Node:
            made = Node(options.programs / "blindmesh", root / name)
            cleanup.callback(made.stop)
            return made

        self.options, self.root, self.node, ports = options, root, node, free_ports()
        self.admin, self.awake, self.sleeper, self.worn = map(node, ["ada", "awake", "sleeper", "worn"])
        self.archives = [node(f"archive-{number}") for number in range(3)]
        self.mesh = self.admin.lines("init", "--name", "ada")[0]["mesh"]
        ticket, gateways = root / "ticket", [self.awake, self.sleeper, self.worn]
        admit(self.admin, "archive", [(it, ["--address", f"127.0.0.1:{next(ports)}"]) for it in self.archives], ticket)
        admit(self.admin, "gateway", [(it, []) for it in gateways], ticket)
        for machine in [*self.archives, *gateways]:
            machine.output("join", ticket)
        for machine in [*self.archives, self.awake, self.admin]:
            self.start(machine)
        self.admin.sync(PATIENCE_S)
        self.young = b""

    def start(self, machine: Node) -> None:
        machine.start(self.root / f"{machine.name}.log")

    def age(self, years: int) -> int:
        """Gives the roster's length."""
        self.admin.stop()
        key, logs = self.admin.folder / "identity/machine.key", self.options.logs
        words = [self.options.programs / "examples/age", self.mesh, key, years, logs]
        aged = subprocess.run([str(it) for it in words], input=self.young, stdout=subprocess.PIPE, check=True).stdout
        (self.admin.folder / "identity/roster").write_bytes(aged)
        self.start(self.admin)
        self.settle()
        return len(aged)

    def settle(self) -> None:
        def agree() -> bool:
            return len({it.status()["roster"]["digest"] for it in [self.admin, self.awake, *self.archives]}) == 1

        wait_until("one digest", agree, PATIENCE_S, poll_s=1)

    def write(self, gateway: Node) -> None:
        gateway.put_all([("level.csv", b"%f\n" % time.time())])
        wait_until("three copies", lambda: gateway.status()["objects"]["unreplicated"] == 0, PATIENCE_S)

    def visit(self) -> tuple[int, float]:
        """Starts the sleeper, and gives its bytes until it has the admin's roster, and then its peak."""
        self.start(self.sleeper)
        digest = self.admin.status()["roster"]["digest"]
        wait_until("the sleeper", lambda: self.sleeper.status()["roster"]["digest"] == digest, PATIENCE_S)
        link = self.sleeper.status()["link"]
        self.write(self.sleeper)
        peak = peak_rss_mib(self.sleeper)
        self.sleeper.stop()
        return link["sent"] + link["received"], peak


def replace_a_gateway(mesh: Mesh, usual: int) -> None:
    """It has died with one busy log, of which its retirement names three batches. After a year it would be four."""
    mesh.worn.output("sync", "--timeout", f"{PATIENCE_S}s")
    mesh.start(mesh.worn)
    for _ in range(WORN_BATCHES):
        mesh.write(mesh.worn)
    mesh.worn.stop()
    mesh.admin.output("remove", "worn", "--yes", "--not-stolen")
    admit(mesh.admin, "gateway", [(mesh.node("heir"), [])], mesh.root / "ticket", "--replaces", "worn")
    mesh.settle()
    print(f"a replacement costs another gateway {mesh.visit()[0] - usual} bytes")


def remove_a_stolen_laptop(mesh: Mesh) -> None:
    began = time.monotonic()
    mesh.admin.output("remove", "analyst-00010180", "--yes", "--trust-nothing")
    mesh.settle()
    mesh.write(mesh.awake)
    generation = mesh.awake.status()["roster"]["generation"]
    assert generation and generation == mesh.admin.status()["roster"]["generation"]
    print(f"a theft is answered in {time.monotonic() - began:.1f} s")
    print(f"the gateway's peak is then {peak_rss_mib(mesh.awake):.1f} MiB")


def measure(mesh: Mesh) -> None:
    mesh.visit()
    replace_a_gateway(mesh, mesh.visit()[0])
    mesh.young = (mesh.admin.folder / "identity/roster").read_bytes()
    usual, _ = mesh.visit()
    for year in mesh.options.years:
        roster_bytes = mesh.age(year)
        mesh.write(mesh.awake)
        slept, peak = mesh.visit()
        row = dict(year=year, logs=mesh.options.logs, roster_bytes=roster_bytes, sleepers_bytes=slept - usual)
        peaks = dict(
            sleeper_mib=peak,
            awake_mib=peak_rss_mib(mesh.awake),
            archive_mib=max(map(peak_rss_mib, mesh.archives)),
            admin_mib=peak_rss_mib(mesh.admin),
        )
        table.append(mesh.options.csv, row | peaks)
    remove_a_stolen_laptop(mesh)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--csv", required=True, type=Path, help="gets a row for each year")
    parser.add_argument("--programs", type=Path, default=ROOT / "target" / "release")
    parser.add_argument("--years", type=int, nargs="+", default=range(11), help="measures after each of these")
    parser.add_argument("--logs", type=int, default=1, help="how many busy logs each gateway has")
    with ExitStack() as cleanup:
        options = parser.parse_args()
        measure(Mesh(options, Path(cleanup.enter_context(tempfile.TemporaryDirectory())), cleanup))


if __name__ == "__main__":
    main()
