#!/usr/bin/env python3
"""What a national fleet's churn costs real processes, year by year. docs/GROWTH.md has the results.

    cargo build --release --workspace --bins --example age
    python3 -m testing.drivers.ageing churn --csv ageing.csv
    python3 -m testing.drivers.ageing work --csv ageing-work.csv --years 0 1 5 10

Three archives, an admin and some gateways run on loopback. The rest of the fleet is only keys: `age` signs each year's
records as its admins would.

`churn` ages one mesh. One gateway runs throughout, and another wakes once a year. Bytes are what a gateway counts on
its link, both ways, beyond those of a usual visit. It begins with a real replacement, and ends with a theft.

`work` makes a mesh of each age, in which all 10,000 stations have written a short file a year, under the keys and
generations of their day. It then plays a storm, a laptop's theft with the rewrap of all that history, and reads
without a librarian and with one.
"""

import argparse
import os
import random
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from testing.drivers.common import table
from testing.drivers.common.node import Node, admit, free_ports
from testing.drivers.common.shaper import Shaper
from testing.drivers.common.steps import exit_on_sigterm
from testing.drivers.common.usage import cpu_s, disk_mib, peak_rss_mib
from testing.drivers.common.waiting import side_by_side, wait_until

ROOT = Path(__file__).resolve().parents[2]
PATIENCE_S, QUIET_S = 600, 1
REWRAP_PATIENCE_S = 3_600
WORN_BATCHES = 140
STATIONS, ROWS_A_FILE, ROWS_OF_LAST_FILE, DAY_S = 10_000, 4, 48, 86_400
# The round trip in seconds, and bits a second.
RADIO, LAPTOPS_LINK = (0.6, 256_000), (0.05, 20_000_000)
BACKLOG_FILES, BACKLOG_FILE_BYTES = 20, 26 << 10
STOLEN_LAPTOP = "analyst-00010180"

Figures = dict[str, float]


class Mesh:
    def __init__(self, options: argparse.Namespace, gateways: list[str], cleanup: ExitStack) -> None:
        self.options, self.cleanup, ports = options, cleanup, free_ports()
        self.root = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.admin, self.gateways = self.node("ada"), [self.node(name) for name in gateways]
        self.archives = [self.node(f"archive-{number}") for number in range(3)]
        self.mesh, ticket = self.admin.lines("init", "--name", "ada")[0]["mesh"], self.root / "ticket"
        admit(self.admin, "archive", [(it, ["--address", f"127.0.0.1:{next(ports)}"]) for it in self.archives], ticket)
        admit(self.admin, "gateway", [(it, []) for it in self.gateways], ticket)
        for machine in [*self.archives, *self.gateways]:
            machine.output("join", ticket)
        for machine in [*self.archives, self.admin]:
            self.start(machine)
        self.admin.sync(PATIENCE_S)

    def node(self, name: str) -> Node:
        made = Node(self.options.programs / "blindmesh", self.root / name)
        self.cleanup.callback(made.stop)
        return made

    def start(self, machine: Node, *flags: str) -> None:
        machine.start(self.root / f"{machine.name}.log", *flags)

    def links(self, links: list[tuple[float, int]]) -> Shaper:
        return self.cleanup.enter_context(closing(Shaper(self.options.programs / "blindmesh-shaper", links)))

    def age(self, years: int, *flags: object) -> bytes:
        """Ages the admin's roster, and gives it."""
        words = [self.options.programs / "examples/age", "--mesh", self.mesh, "--admin", self.admin.folder]
        subprocess.run([str(it) for it in [*words, "--years", years, "--logs", self.options.logs, *flags]], check=True)
        return roster_file(self.admin).read_bytes()


def roster_file(machine: Node) -> Path:
    return machine.folder / "identity/roster"


class Churn(Mesh):
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        super().__init__(options, ["awake", "sleeper", "worn"], cleanup)
        self.awake, self.sleeper, self.worn = self.gateways
        self.start(self.awake)

    def age_from(self, young: bytes, years: int) -> int:
        """Gives the roster's length."""
        self.admin.stop()
        roster_file(self.admin).write_bytes(young)
        aged = self.age(years)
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
        """Starts the sleeper, and gives its bytes until it has the admin's roster and is quiet, and then its peak."""
        self.start(self.sleeper)
        digest = self.admin.status()["roster"]["digest"]
        wait_until("the sleeper", lambda: self.sleeper.status()["roster"]["digest"] == digest, PATIENCE_S)
        before, link = None, self.sleeper.status()["link"]
        while link != before:
            time.sleep(QUIET_S)
            before, link = link, self.sleeper.status()["link"]
        self.write(self.sleeper)
        peak = peak_rss_mib(self.sleeper)
        self.sleeper.stop()
        return link["sent"] + link["received"], peak


def replace_a_gateway(mesh: Churn, usual: int) -> None:
    """It has died with one busy log, of which its retirement names three batches. After a year it would be four."""
    mesh.worn.output("sync", "--timeout", f"{PATIENCE_S}s")
    mesh.start(mesh.worn)
    for _ in range(WORN_BATCHES):
        mesh.write(mesh.worn)
    mesh.worn.stop()
    time.sleep(mesh.options.dead_for_s)
    mesh.admin.output("remove", "worn", "--yes", "--not-stolen", "--unclosed")
    admit(mesh.admin, "gateway", [(mesh.node("heir"), [])], mesh.root / "ticket", "--replaces", "worn")
    mesh.settle()
    print(f"a replacement costs another gateway {mesh.visit()[0] - usual} bytes")


def remove_a_stolen_laptop(mesh: Churn) -> None:
    began = time.monotonic()
    mesh.admin.output("remove", STOLEN_LAPTOP, "--yes", "--trust-nothing")
    mesh.settle()
    mesh.write(mesh.awake)
    generation = mesh.awake.status()["roster"]["generation"]
    assert generation and generation == mesh.admin.status()["roster"]["generation"]
    print(f"a theft is answered in {time.monotonic() - began:.1f} s")
    print(f"the gateway's peak is then {peak_rss_mib(mesh.awake):.1f} MiB")


def churn(options: argparse.Namespace, cleanup: ExitStack) -> None:
    mesh = Churn(options, cleanup)
    mesh.visit()
    replace_a_gateway(mesh, mesh.visit()[0])
    young = roster_file(mesh.admin).read_bytes()
    usual, _ = mesh.visit()
    for year in mesh.options.years:
        roster_bytes = mesh.age_from(young, year)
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


class Work(Mesh):
    def __init__(self, options: argparse.Namespace, years: int, cleanup: ExitStack) -> None:
        super().__init__(options, [f"storm-{number}" for number in range(options.storm)], cleanup)
        side_by_side(Node.stop, [self.admin, *self.archives])
        self.years, last_s = years, (int(time.time()) // DAY_S - 1) * DAY_S
        self.last_file = time.strftime("%Y/%m/%d.csv", time.gmtime(last_s))
        aged = self.age(years, "--history", self.archives[0].folder, "--start-s", last_s - years * 365 * DAY_S)
        for machine in [*self.archives, *self.gateways]:
            roster_file(machine).write_bytes(aged)
        for archive in self.archives[1:]:
            shutil.rmtree(archive.folder / "data")
            shutil.copytree(self.archives[0].folder / "data", archive.folder / "data")
        side_by_side(self.start, self.archives)
        for archive in self.archives:
            held = archive.lines("sync", "--timeout", f"{PATIENCE_S}s")[0]["objects"]["held"]
            assert held == STATIONS * (years * ROWS_A_FILE + ROWS_OF_LAST_FILE), held

    def storm(self) -> Figures:
        """The gateways are running, with a backlog each, when their radios come back."""
        radios, count = self.links([RADIO] * len(self.gateways)), BACKLOG_FILES

        def prepare(number: int) -> None:
            self.start(self.gateways[number], "--proxy", radios.proxies[number])
            self.gateways[number].put_all((f"{it}.bin", random.randbytes(BACKLOG_FILE_BYTES)) for it in range(count))

        def drain(gateway: Node) -> float:
            assert gateway.sync(PATIENCE_S)
            return time.monotonic() - began

        side_by_side(prepare, range(len(self.gateways)), 4)
        began, before_s = time.monotonic(), cpu_s(self.archives)
        radios.up()
        slowest_s, backlog_bytes = max(side_by_side(drain, self.gateways)), count * BACKLOG_FILE_BYTES
        figures = dict(
            storm_s=slowest_s,
            storm_floor_s=8 * backlog_bytes / RADIO[1],
            storm_bytes_over_payload=max(radios.carried()) / backlog_bytes,
            storm_archives_cpu_s=cpu_s(self.archives) - before_s,
            gateway_mib=max(map(peak_rss_mib, self.gateways)),
        )
        side_by_side(Node.stop, self.gateways)
        return figures

    def theft(self) -> Figures:
        """Until nothing is left that the stolen laptop's keys open, but for the seals that wait to be erased."""

        def is_rewrapped() -> bool:
            states = [archive.status() for archive in self.archives]
            return all(it["roster"]["generation"] == generation and it["access"]["to_rewrap"] == 0 for it in states)

        began = time.monotonic()
        self.start(self.admin)
        # It first grants every generation to the other laptops, as admins would have done over the years.
        assert self.admin.sync(PATIENCE_S)
        stolen, asked = self.latest_laptop(), time.monotonic()
        self.admin.output("remove", stolen, "--yes", "--trust-nothing")
        removal_s, generation = time.monotonic() - asked, self.admin.status()["roster"]["generation"]
        wait_until("the rewrap", is_rewrapped, REWRAP_PATIENCE_S, poll_s=2)
        link = self.admin.status()["link"]
        return dict(
            removal_s=removal_s,
            rewrap_s=time.monotonic() - began,
            rewrap_mb=(link["sent"] + link["received"]) / 1e6,
            rewrap_admin_cpu_s=cpu_s([self.admin]),
            admin_mib=peak_rss_mib(self.admin),
        )

    def latest_laptop(self) -> str:
        members = self.admin.lines("members")
        return max(it["name"] for it in members if it["name"].startswith("analyst-") and not it["admin"])

    def reads(self) -> Figures:
        """The first station's gateway has been replaced, but in year 0."""
        return (
            self.read("stations", ["ls", "--shallow", "--json"], STATIONS + len(self.gateways))
            | self.read("one_station", ["ls", "--names", "--json", "gateway-00000006/"], self.years + 1)
            | self.read_last_rows("tail")
        )

    def library(self) -> Figures:
        """So short a history gets no librarian unasked."""
        began = time.monotonic()
        self.admin.output("librarian", "appoint", self.admin.name)
        self.admin.output("librarian", "update")
        return dict(librarian_s=time.monotonic() - began) | self.read_last_rows("library_tail")

    def read_last_rows(self, name: str) -> Figures:
        return self.read(name, ["tail", "-n", "1", f"gateway-*/{self.last_file}"], STATIONS)

    def read(self, name: str, words: list[str], lines: int) -> Figures:
        """By a new laptop, from its start."""
        link, laptop = self.links([LAPTOPS_LINK]), self.node(name.replace("_", "-"))
        admit(self.admin, "analyst", [(laptop, [])], self.root / "ticket")
        laptop.output("join", self.root / "ticket")
        link.up()
        began = time.monotonic()
        self.start(laptop, "--proxy", link.proxies[0])
        printed = laptop.output(*words).count(b"\n")
        assert printed == lines, f"`{' '.join(words)}` gave {printed} lines"
        figures = dict(s=time.monotonic() - began, cpu_s=cpu_s([laptop]), mb=laptop.status()["link"]["received"] / 1e6)
        laptop.stop()
        return {f"{name}_{unit}": figure for unit, figure in figures.items()}


def work(options: argparse.Namespace, cleanup: ExitStack) -> None:
    for years in options.years:
        mesh, figures = Work(options, years, cleanup), Figures()
        for step in [mesh.storm, mesh.theft, mesh.reads, mesh.library]:
            figures |= step()
            print(f"year {years}: {figures}", flush=True)
        size = dict(year=years, capsules=STATIONS * (years + 1), archive_disk_mib=disk_mib(mesh.archives[0]))
        archives = dict(archive_mib=max(map(peak_rss_mib, mesh.archives)), load=os.getloadavg()[1])
        table.append(options.csv, size | figures | archives)
        cleanup.close()


def main() -> None:
    exit_on_sigterm(1)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("part", nargs="?", default="churn", choices=["churn", "work"])
    parser.add_argument("--csv", required=True, type=Path, help="gets a row for each year")
    parser.add_argument("--programs", type=Path, default=ROOT / "target" / "release")
    parser.add_argument("--years", type=int, nargs="+", default=range(11), help="measures after each of these")
    parser.add_argument("--logs", type=int, default=1, help="how many busy logs each gateway has")
    parser.add_argument("--dead-for-s", type=float, default=5, help="a gateway retired at once has more batches named")
    parser.add_argument("--storm", type=int, default=100, help="how many real gateways return with a backlog")
    options = parser.parse_args()
    with ExitStack() as cleanup:
        {"churn": churn, "work": work}[options.part](options, cleanup)


if __name__ == "__main__":
    main()
