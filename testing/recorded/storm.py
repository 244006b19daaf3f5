"""A third of the archives go dark: during the other faults, and again in the healed mesh as all gateways lose power."""

import random
import signal
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import TYPE_CHECKING

from . import office
from .fleet import Machine, each, spawn

if TYPE_CHECKING:
    from .record import Run

# The gateways share this many files, but each has ten at least. The lab measures storms of the brief's size.
_FILES, _FILE_BYTES = 600, 900
# The judge allows far less. This only ends a run that stands still.
_LIMIT_S = 120
# Heartbeats expire within 30 s, and then the archives and laptops are asked.
_DARK_S = 32


def third_of(run: "Run") -> int:
    return len(run.archives) // 3


def keep_a_third_dark(run: "Run", dice: random.Random) -> None:
    """Until the faults end. The two archives that may lose their disks are not among them."""
    with _darkness(run, dice.sample([it for it in run.archives if it not in run.losers], third_of(run)), dice):
        run.over.wait()


def storm(run: "Run") -> None:
    """Every gateway saves with no link and loses power. All come back at once, and some lose power again."""
    dice = random.Random(f"{run.options.seed} storm")
    dark = dice.sample(run.archives, third_of(run))
    gateways = {m: random.Random(dice.random()) for m in run.members if m.role == "gateway"}
    laptops = {m: random.Random(dice.random()) for m in run.members if m.role == "analyst"}
    outages = {m: ExitStack() for m in gateways}
    began, is_draining, saved = run.record.now(), True, len(run.do.saved)

    def save_and_go_off(m: Machine) -> None:
        run.do.put_tar(m, gateways[m], max(10, _FILES // len(gateways)), _FILE_BYTES)
        outages[m].enter_context(_without_power(run, m))

    def come_back(m: Machine) -> None:
        outages[m].close()
        if gateways[m].random() < 0.3:
            time.sleep(gateways[m].uniform(0, 0.5))
            with _without_power(run, m):
                pass
        answer = m.call("sync", "--timeout", f"{_LIMIT_S}s", limit=_LIMIT_S + 30)
        run.record.add("confirm", who=m.name, way="sync", limit_s=_LIMIT_S, occasion="storm", **answer.facts)

    def read_meanwhile(m: Machine) -> None:
        while is_draining:
            run.guarded(_read_one, run, m, laptops[m])
            time.sleep(0.1)

    def read_afterwards(m: Machine) -> None:
        run.do.ls(m, laptops[m], "", "--objects", occasion="storm")
        for name, _ in laptops[m].sample(run.do.saved[saved:], 10):
            run.do.get(m, laptops[m], name, occasion="storm")
        for _ in range(20):
            _read_one(run, m, laptops[m])

    with _darkness(run, dark, dice):
        all_dark = run.record.now()
        with run.split("storm", {m.name for m in gateways}, "hang"):
            each(save_and_go_off, gateways)
        readers = [spawn(read_meanwhile, m) for m in laptops]
        each(come_back, gateways, at_once=len(gateways))
        is_draining = False
        for reader in readers:
            reader.join()
        each(read_afterwards, laptops)
        office.ask_from_the_office(run, dice)
        time.sleep(max(0, all_dark + _DARK_S - run.record.now()))
        each(run.do.status, [m for m in run.members if m.role != "gateway" and m.runs and m not in dark])
        names = {"dark": [m.name for m in dark], "gateways": [m.name for m in gateways]}
        run.record.add("storm", t0=began, **names)
    run.await_calm(run.members, 120, "after the storm")


def _read_one(run: "Run", m: Machine, dice: random.Random) -> None:
    ways = [run.do.get, run.do.get, run.do.ls, *[run.do.s3_read] * ("s3" in m.config)]
    with m.inside():
        dice.choice([*ways, *[run.do.table] * ("tables" in run.on)])(m, dice)


@contextmanager
def _without_power(run: "Run", m: Machine) -> Iterator[None]:
    """One with no disk of its own is only killed, and so is the one whose logger's files are on its card."""
    disk = m.disk if m.name != "logger2" else None
    with run.fault(m, "power" if disk else "kill"), m.switched_off():
        if disk:
            disk.cut_power()
        yield


@contextmanager
def _darkness(run: "Run", archives: Iterable[Machine], dice: random.Random) -> Iterator[None]:
    with ExitStack() as stack:
        for m in archives:
            kind = dice.choice(["kill", "pause", "cut"])
            facts = stack.enter_context(run.fault(m, kind))
            if kind == "kill":
                stack.callback(m.start)
                m.stop()
            elif kind == "pause":
                stack.callback(m.send, signal.SIGCONT)
                m.send(signal.SIGSTOP)
            else:
                stack.callback(run.fleet.links.mend, (m.name, "dark"))
                run.fleet.links.cut((m.name, "dark"), {m.name}, None, "hang")
            facts["from"] = run.record.now()
            stack.callback(lambda facts: facts.update(until=run.record.now()), facts)
        yield
