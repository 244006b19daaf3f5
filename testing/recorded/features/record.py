"""Nine archives, four gateways, four laptops and a guest: load under faults, and then scenes on the healed mesh."""

import json
import random
import subprocess
import tempfile
import threading
import time
import traceback
from argparse import Namespace
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from ...fleet.streams import StreamLinks
from ..fleet import Fleet, Machine, Record, spawn
from . import clients
from .clients import SIZES, Station, ask, note
from .faults import Faults
from .judge import report

WIPED = "hill-2"


def within(seconds: float, holds: Callable[[], object]) -> None:
    """Only waits. Whether it then holds is for the judge to say."""
    deadline = time.monotonic() + seconds
    while not holds() and time.monotonic() < deadline:
        time.sleep(1)


@contextmanager
def dark(machines: list[Machine]) -> Iterator[None]:
    with ExitStack() as stack:
        for machine in machines:
            stack.enter_context(machine.switched_off())
        yield


class Run:
    def __init__(self, fleet: Fleet, options: Namespace) -> None:
        self.fleet, self.record, self.options, self.dice = fleet, fleet.record, options, random.Random(options.seed)
        self.calm, self.followed_enough = threading.Event(), threading.Event()
        self.threads: list[threading.Thread] = []
        self.followed: dict[str, set[str]] = {}
        self.ada, self.bob = (Machine(fleet, name, "analyst") for name in ("ada", "bob"))
        self.cat, self.guest = Machine(fleet, "cat", "analyst", runs=False), Machine(fleet, "guest", "guest")
        self.thief = Machine(fleet, "thief", "analyst", runs=False)
        self.readers = [self.ada, self.bob, self.cat, self.guest]
        self.archives = [Machine(fleet, f"a{n}", "archive", own_disk=True, listen=True) for n in range(9)]
        self.gateways = [self.gateway(name) for name in ("river-1", "river-2", "hill-1", WIPED)]
        self.stations = [Station(gateway, ("WAL", "DELETE")[n % 2]) for n, gateway in enumerate(self.gateways)]

    def gateway(self, name: str) -> Machine:
        return Machine(
            self.fleet,
            name,
            "gateway",
            own_disk=True,
            watch=f"{self.fleet.root}/{name}.logger",
            watch_interval="300ms",
            watch_gather_for="1s",
            watch_ignore=["*.bak"],
            sync_interval="3s",
            priority_high=["alarms"],
            priority_low=["*.log"],
            hold_back=None if name == WIPED else ["*.mp4"],
            on_receive=f'sha256sum "$BLINDMESH_FILE" >> {self.fleet.root}/{name}.received',
        )

    def found(self) -> None:
        fleet, ada = self.fleet, self.ada
        self.record.add("began", seed=self.options.seed, copies=self.options.copies, wiped=WIPED)
        ada.must("init", "--name", "ada")
        ada.configure()
        fleet.offer = ["--room", "1TB"] if self.options.copies else []
        fleet.enrol(ada, self.archives, "--sync-timeout", "0s")
        if self.options.copies:
            ada.must("copies", self.options.copies, "--yes", "--sync-timeout", "0s")
        for machine in [*self.archives, ada]:
            machine.start()
        fleet.enrol(ada, [self.bob, self.thief], "--admin")
        fleet.enrol(ada, [self.cat])
        fleet.enrol(ada, self.gateways)
        fleet.enrol(ada, [self.guest], "--stations", "river-*")
        ada.must("librarian", "appoint", "ada")
        for machine in [*self.gateways, *self.readers, self.thief]:
            machine.start()
            machine.must("sync")

    def meanwhile(self, work: Callable[[], object], after_s: float = 0) -> None:
        def guarded() -> None:
            try:
                time.sleep(after_s)
                work()
            except Exception:
                self.record.add("broken", said=traceback.format_exc())

        self.threads.append(spawn(guarded))

    def repeat(self, pause_s: float, work: Callable[[random.Random], object]) -> None:
        def loop(dice: random.Random) -> None:
            while not self.calm.wait(dice.uniform(0, 2 * pause_s)):
                work(dice)

        self.meanwhile(partial(loop, random.Random(self.dice.random())))

    def write(self, station: Station, dice: random.Random) -> None:
        station.put(dice, dice.choice([*SIZES, "table.bin", "table.bin"]), wait=dice.random() < 0.3)

    def sync(self, station: Station, _: random.Random) -> None:
        station.sync()
        station.look_in_inbox()

    def read(self, reader: Machine, dice: random.Random) -> None:
        station, flags = dice.choice(self.stations).name, ["--from-batches"] * (dice.random() < 0.2)
        flags = flags if reader is self.bob else []  # The others stay lazy.
        clients.get(reader, f"{station}/{dice.choice([*SIZES, 'table.bin'])}", *flags)
        dice.choice([clients.get_rows, clients.tail, clients.query])(reader, station, *flags)

    def order(self, admin: Machine, dice: random.Random) -> None:
        dice.choice([clients.send, clients.set_budget])(admin, dice)  # type: ignore[operator]
        ask("bad order", admin, "set", "*", "monthly-budget=7GB", dice.choice(["sync-interval=2h", "on-receive=true"]))

    def overstep(self, _: random.Random) -> None:
        ask("guest lists", self.guest, "ls", "--names")
        note("guest writes", self.guest, self.guest.call("put", "--name", "mine", "-", data=b"1\n"))

    def follow(self, reader: Machine, dice: random.Random) -> None:
        rows = self.followed.setdefault(reader.name, set())
        while not self.followed_enough.wait(0.3):
            words = "tail", "--follow", "--json", "*/level*", *["--all"] * (not rows)
            with reader.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as follower:
                t0 = self.record.now()
                threading.Timer(dice.uniform(2, 10), follower.kill).start()
                out, said = follower.communicate()
            lines = [json.loads(line) for line in out.split(b"\n")[:-1]]
            new, places = [line["row"] for line in lines], [f"{line['file']} {line['offset']}" for line in lines]
            end = {"code": follower.returncode, "said": said.decode()}
            self.record.add("followed", who=reader.name, rows=new, places=places, t0=t0, **end)
            rows.update(new)

    def steal(self) -> None:
        """An admin's laptop is removed, so all keys are rewrapped in the midst of the storm."""
        with self.ada.trouble:
            ask("admin", self.ada, "remove", "thief", "--yes")

    def grow(self) -> None:
        """Under shares, this gives stations new keepers while the followers and the librarian are at work."""
        t0, new = self.record.now(), Machine(self.fleet, f"a{len(self.archives)}", "archive", listen=True)
        with self.ada.trouble:
            self.fleet.enrol(self.ada, [new])
        new.start()
        self.record.add("fault", who=new.name, kind="unstarted", t0=t0)
        self.archives.append(new)

    def storm(self) -> None:
        for station in self.stations:
            self.repeat(0.15, station.log)
            self.repeat(1, station.commit)
            self.repeat(0.2, partial(self.write, station))
            self.repeat(1, partial(self.sync, station))
        for reader in self.readers * 2:
            self.repeat(0.2, partial(self.read, reader))
        for admin in (self.ada, self.bob):
            self.repeat(self.options.seconds / 16, partial(self.order, admin))
        self.followers = [spawn(self.follow, it, random.Random(self.dice.random())) for it in (self.bob, self.guest)]
        self.repeat(3, self.overstep)
        self.repeat(5, lambda _: ask("librarian", self.ada, "librarian", "update"))
        faults = Faults(self.fleet, self.archives, self.gateways, self.readers, self.options.mild)
        for _ in range(3):
            self.repeat(1, faults.any)
        self.repeat(10, faults.split)
        self.repeat(1, faults.harm_an_archive)
        self.repeat(4, faults.move_a_clock)
        if not self.options.mild:
            self.repeat(7, faults.lose_a_card)
        for story in (self.steal, self.grow):
            self.meanwhile(story, self.dice.uniform(0.2, 0.7) * self.options.seconds)
        time.sleep(self.options.seconds)
        self.calm.set()
        for thread in self.threads:
            thread.join()

    def heal(self) -> None:
        """A wiped card's conflicts end once it has synced, and then saved each name again."""
        for station in self.stations:
            station.sync(80)
            station.log(self.dice)
            station.commit(self.dice)
            for name in SIZES:
                station.put(self.dice, name, wait=False)
        time.sleep(4)
        for station in self.stations:
            station.sync(80)
        for machine in self.archives + self.readers:
            note("catch up", machine, machine.call("sync", "--timeout", "80s"))
        ask("librarian", self.ada, "librarian", "update")
        self.record.add("healed")
        written = {"bob": self.stations, "guest": self.stations[:2]}
        within(60, lambda: all(len(self.followed[who]) >= sum(s.rows for s in its) for who, its in written.items()))
        self.followed_enough.set()
        for follower in self.followers:
            follower.join()

    def read_everything(self, reader: Machine) -> None:
        for station in self.stations:
            for name in [*SIZES, "ignored.bak"]:
                clients.get(reader, f"{station.name}/{name}")
            for read in (clients.get_rows, clients.tail, clients.query):
                read(reader, station.name)

    def budgets(self, scene: str, expected: int | None = None) -> None:
        def in_force() -> list[int]:
            members = self.ada.must("members")
            return [m["settings"]["monthly-budget"]["number"] for m in members if m["role"] == "gateway"]

        def is_settled() -> bool:
            is_waiting = any(order["state"] == "waiting" for order in self.ada.must("orders"))
            return not is_waiting and (expected is None or set(in_force()) == {expected})

        within(60, is_settled)
        ask("orders", self.ada, "orders", scene=scene, budgets=in_force(), expected=expected)

    def orders(self) -> None:
        self.budgets("after the storm")
        with dark(self.dice.sample(self.archives, 3)), ExitStack() as laptops:
            with dark(self.gateways):
                name = clients.send(self.ada, self.dice)
                laptops.enter_context(dark(self.readers))
            within(60, lambda: all((gateway.dir / "inbox" / name).exists() for gateway in self.gateways))
            for station in self.stations:
                station.look_in_inbox()
        for admin in (self.ada, self.bob):
            admin.must("sync")
        lasting = clients.set_budget(self.ada, self.dice)
        self.budgets("a later order", lasting)
        clients.set_budget(self.ada, self.dice, "--for", "5s")
        time.sleep(6)
        self.budgets("its time is up", lasting)
        self.budgets("another admin's", clients.set_budget(self.bob, self.dice))
        self.ada.must("remove", "bob", "guest", "--yes", "--not-stolen")
        self.budgets("that admin is removed", lasting)
        for gateway in self.gateways:
            lines = [line.split() for line in (self.fleet.root / f"{gateway.name}.received").read_text().splitlines()]
            self.record.add("received", who=gateway.name, files=[[Path(path).name, sha[:16]] for sha, path in lines])
        self.stations[0].put(self.dice, "later.txt", wait=True)
        for outcast in (self.guest, self.thief):
            answer = outcast.call("get", "--stale", "river-1/later.txt")
            note("outcast", outcast, answer, size=len(answer.out))

    def radio(self) -> None:
        station = self.stations[0]
        gateway = station.gateway
        for _ in range(2):
            before = gateway.must("status")[0]["link"]["sent"]
            station.change_survey(self.dice)
        self.record.add("delta", sent=gateway.must("status")[0]["link"]["sent"] - before, size=SIZES["table.bin"])
        self.fleet.links.cut("backlog", [gateway.name], None, "reset")
        t0 = self.record.now()
        for name in ["photo.jpg"] * 3 + ["reading.txt", "alarms/high.txt"] + ["photo.jpg"] * 3:
            station.put(self.dice, name, wait=False)
        self.fleet.set_slow(gateway.name, (100_000, 0.05))
        self.fleet.links.mend("backlog")
        station.sync(80)
        self.record.add("backlog", who=gateway.name, t0=t0)
        self.fleet.set_slow(gateway.name, None)

    def courier(self) -> None:
        self.record.add("courier")
        for gateway in self.gateways:
            ask("carry", gateway, "export", self.fleet.root / f"{gateway.name}.stick")
            ask("carry", self.ada, "import", self.fleet.root / f"{gateway.name}.stick")

    def count_copies(self) -> None:
        ids = [line["id"] for line in self.ada.must("ls", "--objects")]

        def copies() -> list[int]:
            lines = (line for archive in self.archives for line in archive.call("ls", "--json").lines())
            held = Counter(line["id"] for line in lines if line["held"])
            return [held[id] for id in ids]

        wanted = self.options.copies or len(self.archives)
        within(60, lambda: min(copies()) >= wanted)
        self.record.add("copies", counts=copies(), wanted=wanted)

    def ending(self) -> None:
        def listed(reader: Machine) -> list[str]:
            return [line["name"] for line in reader.call("ls", "--names", "--json", "river-1/").lines()]

        clients.send(self.thief, self.dice)
        for reader in self.readers:
            self.read_everything(reader)
            ask("arrived", reader, "ls", "--names", "--arrived-since", "1970-01-01", "river-1/", listed=listed(reader))
            ask("du", reader, "du", listed=[line["size"] for line in reader.call("ls", "--names", "--json").lines()])
        ask("manifests", self.cat, "librarian", "check")
        self.orders()
        self.radio()
        self.courier()
        self.count_copies()
        for archive in self.archives:
            search = subprocess.run(["grep", "-rlaF", clients.SECRET, archive.dir], capture_output=True, text=True)
            self.record.add("searched", who=archive.name, found=search.stdout)
        if self.options.copies:
            retired = self.archives.pop()
            ask("drain", self.ada, "drain", retired.name, "--wait", "--timeout", "80s")
            ask("drain", self.ada, "remove", retired.name, "--yes", "--not-stolen")
            retired.stop()
            self.count_copies()
        newcomer = Machine(self.fleet, "dan", "analyst", runs=False)
        self.fleet.enrol(self.ada, [newcomer])
        with dark(self.dice.sample(self.archives, 2 if self.options.copies == 3 else 3)):
            self.read_everything(newcomer)
        self.record.add("finished")


def play(options: Namespace) -> bool:
    """Says whether the run failed."""
    fleet = Fleet(Path(tempfile.mkdtemp()), Record(options.out), options.program.resolve(), StreamLinks())
    try:
        run = Run(fleet, options)
        run.found()
        run.storm()
        run.heal()
        run.ending()
    except BaseException:
        fleet.record.add("broken", said=traceback.format_exc())
    return bool(fleet.finish(options.out, report))
