#!/usr/bin/env python3
"""The rules of journal/stubs.md, as a program: routine records, and the stubs that gateways hold in their place.

It builds on roster_model.py, whose rules say which laptops belong. Here admins also enlist and retire gateways.
Thieves sign on any past, enlist any key, withhold the bodies of their records, and forge stubs in others' names.
One archive is theirs: it turns whatever it can into a stub. Machines meet in pairs at random, so there are partitions
of every shape. At the end the recovery key leaves the thieves out, and the honest machines meet until nothing moves.

    stubs_model.py check [HISTORIES]    the design breaks no promise
    stubs_model.py omit [HISTORIES]     each planted mistake breaks one
"""

import random
import sys
from collections.abc import Iterable
from dataclasses import replace
from itertools import count
from typing import Any

sys.dont_write_bytecode = True
import roster_model as base  # noqa: E402
from roster_model import ROOT, Record  # noqa: E402

View = frozenset[Record]
ROUTINE = ("enlist", "retire", "generation")
GATEWAYS, ARCHIVES, LIAR = ("g1", "g2"), ("archive1", "archive2"), "liar"
MISTAKES = {
    "any record may be a stub": "a gateway differs on who reads",
    "a retirement ends any key": "a gateway differs on who reads",
    "a theft is a retirement": "a theft leaves a generation usable",
    "a stub of the current generation is taken": "a gateway lacks a usable generation",
    "a disowned generation must be whole": "the digests differ",
    "archives take any stub": "the archives differ on the gateways",
    "archives take no stub": "the digests differ",
    "anybody may sign for a stub": "the digests differ",
    "an archive judges a whole record by what gateways skip": "the digests differ",
    "a disowned retirement holds": "the archives differ on the gateways",
}


class Broken(Exception):
    """A promise."""


def is_disowned(record: Record, view: View) -> bool:
    """A restatement has left its author out, and had not seen it."""
    restatements = base.of_kind(view, "restate")
    unaware = (it for it in restatements if it not in record.past and record not in it.past)
    return record.author != ROOT and any(record.author not in it.names for it in unaware)


class Machine:
    """What one machine holds: records, some of them only as stubs."""

    def __init__(self, view: View) -> None:
        self.view, self.stubs = view, set[Record]()

    def as_known(self) -> tuple[View, dict[Record, Record]]:
        """The same graph, with nothing but an author and a past in each stub."""
        known: dict[Record, Record] = {}
        for record in sorted(self.view, key=lambda it: it.serial):
            twin = replace(record, past=frozenset(known[it] for it in record.past))
            known[record] = replace(twin, kind="stub", names=frozenset()) if record in self.stubs else twin
        return frozenset(known.values()), known


class History:
    def __init__(self, seed: int, mistake: str | None) -> None:
        self.random, self.mistake = random.Random(seed), mistake
        self.serials = count(10**9)
        start = base.founded()
        self.machines = {name: Machine(start) for name in [ROOT, *"abcd", *GATEWAYS, *ARCHIVES, LIAR]}
        self.thieves: set[str] = set()
        self.bodiless: set[Record] = set()
        self.forged: set[Record] = set()
        self.keys = [f"k{number}" for number in range(4)]
        for _ in range(90):
            self.step()
        self.heal()

    def laptops(self, view: View) -> frozenset[str]:
        """No routine record has any bearing on these."""
        members: frozenset[str] = base.members(view)
        if self.mistake == "a retirement ends any key":
            members -= {name for it in base.of_kind(view, "retire") for name in it.names}
        return members

    def usable(self, view: View) -> list[Record]:
        """Rule 4. A retirement is no removal there."""
        generations: list[Record] = base.covers_every_removal(view)
        return generations

    def gateways(self, view: View) -> set[str]:
        def is_valid(admission: Record, name: str) -> bool:
            removals = (it for it in base.standing_removals(view) if admission.author in it.names)
            is_seen = all(admission in it.past for it in removals)
            is_appointed = admission.author == ROOT or admission.author in base.granted(view)
            return is_seen and is_appointed and base.survives(admission, name, view)

        def retires(record: Record, name: str) -> bool:
            is_undone = any(record in it.past and name in it.names for it in base.of_kind(view, "restate"))
            return not is_undone and (self.mistake == "a disowned retirement holds" or not is_disowned(record, view))

        enlisted = {name for it in base.of_kind(view, "enlist") for name in it.names if is_valid(it, name)}
        retired = {name for it in base.of_kind(view, "retire") for name in it.names if retires(it, name)}
        removed = {name for it in base.standing_removals(view) for name in it.names}
        return enlisted - retired - removed - base.granted(view)

    def record(self, kind: str, author: str, past: View, names: Iterable[str]) -> Record:
        return Record(next(self.serials), kind, author, past, frozenset(names), frozenset())

    def step(self) -> None:
        pick = self.random.choice
        name = pick(sorted(self.machines))
        if self.random.random() < 0.55 or name in (*GATEWAYS, *ARCHIVES, LIAR):
            self.meet(pick(sorted(self.machines)), name)
            return
        if name != ROOT and self.random.random() < 0.15:
            self.thieves.add(name)
        machine = self.machines[name]
        view = machine.view
        if name in self.thieves and self.random.random() < 0.5:
            earlier = pick(sorted(view, key=lambda it: it.serial))
            view = earlier.past | {earlier}
        if name in base.members(view):
            for record in self.act(name, view):
                machine.view |= {record}
                if name in self.thieves:
                    self.machines[LIAR].view |= record.past | {record}

    def act(self, author: str, view: View) -> list[Record]:
        pick, is_thief = self.random.choice, author in self.thieves
        laptops = sorted(base.members(view) - {ROOT}) or ["a"]
        key = pick([*self.keys, *laptops] if is_thief else self.keys)
        action = pick(["enlist", "enlist", "retire", "steal", "remove", "admit", "restate"])
        if action in ("enlist", "retire") and author != ROOT:
            record = self.record(action, author, view, [key])
            if is_thief and self.random.random() < 0.3:
                self.bodiless.add(record)
            if is_thief and self.random.random() < 0.2:
                record = replace(record, author=pick(laptops))
                self.forged.add(record)
                self.bodiless.add(record)
            return [record]
        if action == "admit" and key not in base.barred(view):
            return [self.record("admit", author, view, [key])]
        if action == "restate" and author == ROOT:
            return self.restate(view)
        if action not in ("steal", "remove"):
            return []
        is_quiet = action == "steal" and self.mistake == "a theft is a retirement"
        target = key if action == "steal" else pick(laptops)
        removal = self.record("retire" if is_quiet else "remove", author, view, [target])
        view |= {removal}
        if not is_thief and base.effect(removal, view) and self.usable(view):
            raise Broken("a theft leaves a generation usable")
        return [removal, *([self.record("generation", author, view, [])] if author in base.members(view) else [])]

    def restate(self, view: View) -> list[Record]:
        stay = (set("abcd") - self.thieves) | {it for it in self.keys if self.random.random() < 0.7}
        restatement = self.record("restate", ROOT, view, stay)
        return [restatement, self.record("generation", ROOT, view | {restatement}, [])]

    def meet(self, giver: str, taker: str) -> bool:
        """The giver offers all that the taker lacks, parents first. Says whether any was taken."""
        source, machine = self.machines[giver], self.machines[taker]
        is_hostile = giver == LIAR or giver in self.thieves
        if taker == LIAR or taker in self.thieves:
            machine.view |= source.view
            return False
        lot, before = sorted(source.view - machine.view, key=lambda it: it.serial), machine.view
        # A restatement goes first, with its past.
        restated = {it for last in lot if last.kind == "restate" for it in last.past | {last}}
        for record in sorted(lot, key=lambda it: it not in restated):
            could_be_stub = record.kind in ROUTINE or self.mistake == "any record may be a stub"
            wants_stub = self.random.random() < 0.7 if is_hostile else taker in GATEWAYS and self.is_spent(record, lot)
            is_stub = record in self.bodiless or record in source.stubs or (could_be_stub and wants_stub)
            if record.past <= machine.view and self.takes(taker, record, is_stub, lot):
                machine.view |= {record}
                machine.stubs |= {record} if is_stub else set()
        if taker in GATEWAYS:
            self.check_gateway(machine)
        return machine.view != before

    def is_spent(self, record: Record, lot: list[Record]) -> bool:
        """Anything but a generation that may be usable."""
        is_superseded = any(it.kind in ("remove", "restate") and record in it.past for it in lot)
        return record.kind != "generation" or is_superseded

    def takes(self, taker: str, record: Record, is_stub: bool, lot: list[Record]) -> bool:
        if record in self.forged and self.mistake != "anybody may sign for a stub":
            return False
        if not is_stub:
            is_strict = self.mistake == "an archive judges a whole record by what gateways skip"
            known = {name for it in base.of_kind(record.past, "admit", "enlist") for name in it.names}
            return not (is_strict and taker not in GATEWAYS and record.kind == "remove" and record.names - known)
        is_void = is_disowned(record, self.machines[taker].view)
        if taker in GATEWAYS:
            is_void &= self.mistake != "a disowned generation must be whole"
            return is_void or self.is_spent(record, lot) or self.mistake == "a stub of the current generation is taken"
        if self.mistake in ("archives take any stub", "archives take no stub"):
            return self.mistake == "archives take any stub"
        return is_void

    def check_gateway(self, machine: Machine) -> None:
        """What it makes of its stubs is what an archive makes of the whole records."""
        view, known = machine.as_known()
        if self.laptops(view) != self.laptops(machine.view):
            raise Broken("a gateway differs on who reads")
        ours, theirs = set(self.usable(view)), {known[it] for it in self.usable(machine.view)}
        if ours - theirs:
            raise Broken("a gateway differs on who reads")
        # A lot whose removal could not be taken leaves it with no generation, so it seals to each analyst.
        if any(not any(it in other.past for other in self.everything() if other.kind in ("remove", "restate"))
               for it in self.usable(machine.view) if known[it] not in ours):  # fmt: skip
            raise Broken("a gateway lacks a usable generation")

    def everything(self) -> View:
        return frozenset().union(*(it.view for it in self.machines.values()))

    def heal(self) -> None:
        """The phrase has seen only what honest archives would take."""
        honest = [name for name in self.machines if name != LIAR and name not in self.thieves]
        self.meet(ARCHIVES[0], ROOT)
        self.machines[ROOT].view |= set(self.restate(self.machines[ROOT].view))
        for name in honest:
            self.meet(ROOT, name)
            self.meet(LIAR, name)
        while any([self.meet(giver, taker) for giver in honest for taker in honest]):
            pass
        if len({self.machines[name].view for name in honest}) > 1:
            raise Broken("the digests differ")
        truth = self.machines[ROOT].view
        for name in honest:
            view, _ = self.machines[name].as_known()
            if self.laptops(view) != self.laptops(truth):
                raise Broken("a gateway differs on who reads")
            if name not in GATEWAYS and self.gateways(view) != self.gateways(truth):
                raise Broken("the archives differ on the gateways")


def broken(histories: int, mistake: str | None) -> dict[str, Any]:
    """Each promise that is broken, with the first seed to break it. With a mistake, it stops at the expected one."""
    found: dict[str, Any] = {}
    for seed in range(histories):
        try:
            History(seed, mistake)
        except Broken as promise:
            found.setdefault(str(promise), seed)
        base.forget()
        if mistake and MISTAKES[mistake] in found:
            break
    return found


if __name__ == "__main__":
    histories = int(sys.argv[2]) if len(sys.argv) > 2 else 1000
    if sys.argv[1] == "check":
        found = broken(histories, None)
        print(f"{histories} histories: {found or 'no promise is broken'}")
        sys.exit(bool(found))
    results = {mistake: broken(histories, mistake).get(promise) for mistake, promise in MISTAKES.items()}
    for mistake, seed in results.items():
        print(f"{mistake}: {'NOT CAUGHT' if seed is None else f'{MISTAKES[mistake]}, at seed {seed}'}")
    sys.exit(None in results.values())
