#!/usr/bin/env python3
"""Rules by which receipts alone would confirm a write, played against the adversary of quorum_model.py.

    receipts_model.py check [RUNS [SETTING...]]   no run may fail
    receipts_model.py omit [RUNS [PART...]]       each part left out in turn: some run must fail

The product does not follow these rules. It has a quorum store an announcement, as in quorum_model.py.

Here it asks once. Each receipt also names the start numbers that its signer has heard from the other signers, and the
receipts confirm a write only if they agree. A write that they do not confirm is announced as the product does it.
With a group, receipts from all but one of its members are enough, and every read and hand-over must hear it too.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import quorum_model
from quorum_model import Answer, Operation, ViolationError, World
from quorum_rule import FAULTS, Archives, Known, Roster, Rule, Tally


class Setting(NamedTuple):
    faults: quorum_model.Setting
    # With 0 there is no group.
    group: int = 0


SETTINGS = {name: Setting(it) for name, it in quorum_model.SETTINGS.items() if not it.has_disasters and not it.thief}
SETTINGS |= {
    "group": Setting(quorum_model.Setting(10, True), 6),
    "group-of-12": Setting(quorum_model.Setting(30, True), 12),
    "group-changes": Setting(quorum_model.Setting(10, True, records=2, admits=6, removes=1), 5),
    "group-races": Setting(quorum_model.Setting(9, True, records=3, admits=8, has_races=True), 4),
}

PARTS = {
    "receipts-agree": "3-no-liar",
    "being-consulted-is-hearing": "3-no-liar",
    "catch-up-carries-what-is-held": "4-no-liar",
    "receipts-name-their-lists": "changes-no-liar",
    "reads-hear-the-group": "group",
    "group-margin-for-liar": "group",
    "hand-over-hears-the-group": "group-races",
}


@dataclass(frozen=True)
class GroupRule(Rule):
    size: int = 0

    def group_of(self, archives: Archives) -> Archives:
        """Newcomers take places in it, as they would by a hash. A list that is no larger has none."""
        ranked = sorted(archives, key=lambda it: it * 37 % 101)
        return frozenset(ranked[: self.size] if len(archives) > self.size else ())

    def hears_group(self, archives: Archives, tally: Tally) -> bool:
        """One of the group may lack a write, and one may lie."""
        group, needed = self.group_of(archives), 3 if self.has("group-margin-for-liar") else 2
        return not group or len(group & tally.sure) >= needed or len(group & tally.steady) >= 2 + FAULTS

    def is_read(self, archives: Archives, tally: Tally) -> bool:
        hears_group = self.hears_group(archives, tally) or not self.has("reads-hear-the-group")
        return super().is_read(archives, tally) and hears_group

    def is_announced(self, archives: Archives, tally: Tally) -> bool:
        if self.has("hand-over-hears-the-group"):
            return super().is_announced(archives, tally)
        return Rule(self.founders, self.omitted, self.has_liar, self.may_force).is_announced(archives, tally)

    def is_retired(self, archives: Archives, tally: Tally) -> bool:
        """Enough of the old group must keep the proposal that a writer who asks only that group learns of it."""
        group = self.group_of(archives) if self.has("hand-over-hears-the-group") else frozenset()
        return super().is_retired(archives, tally) and (not group or len(group & tally.steady) >= 2 + FAULTS)

    def is_in_group(self, roster: Roster, tally: Tally) -> bool:
        group = self.group_of(self.list_of(roster))
        return bool(group) and len(group - tally.steady) <= 1


class Receipt(NamedTuple):
    answer: Answer
    heard: dict[int, int]


class ReceiptsWorld(World):
    rule: GroupRule

    def __init__(self, setting: Setting, seed: int, omitted: str | None = None) -> None:
        super().__init__(setting.faults, seed, omitted)
        plain = self.rule
        self.rule = GroupRule(plain.founders, omitted, plain.has_liar, plain.may_force, plain.records, setting.group)
        # The start numbers that each archive has heard from the others. They are only in its memory.
        self.heard: dict[int, dict[int, int]] = defaultdict(dict)
        self.only_held: set[int] = set()

    def hear(self, hearer: int, speaker: int, start: int) -> None:
        known = self.heard[hearer]
        known[speaker] = max(start, known.get(speaker, 0))

    def restart(self, who: int, loses_disk: bool) -> None:
        super().restart(who, loses_disk)
        self.heard.pop(who, None)

    def catch_up(self, who: int) -> Operation[None]:
        archive = self.archives[who]
        start, had = archive.start, archive.known.writes
        for step, other in enumerate(super().catch_up(who)):
            yield other
            # Each question yields twice, and is answered just after the first.
            if step % 2 == 0 and self.has("being-consulted-is-hearing"):
                self.hear(other, who, start)
        if not self.has("catch-up-carries-what-is-held"):
            archive.known = archive.known._replace(writes=archive.known.writes - (self.only_held - had))

    def heartbeats(self) -> None:
        for hearer in range(len(self.archives)):
            for speaker, archive in enumerate(self.archives):
                self.hear(hearer, speaker, archive.start)

    def sign(self, who: int, gift: Known) -> Operation[Receipt | None]:
        asking = self.ask(who, gift)
        yield next(asking)
        heard = dict(self.heard[who])
        answer = yield from asking
        return Receipt(answer, heard) if answer else None

    def do_agree(self, receipts: dict[int, Receipt]) -> bool:
        """The liar says whatever the others do."""
        honest = {who: it for who, it in receipts.items() if who != self.liar}
        return not self.has("receipts-agree") or all(
            it.heard.get(other) == theirs.answer.start
            for who, it in honest.items()
            for other, theirs in honest.items()
            if other != who
        )

    def are_enough(self, known: Known, receipts: dict[int, Receipt]) -> str | None:
        """By which rule these confirm a write, if by any."""
        answers = {who: it.answer for who, it in receipts.items()}
        tally = self.tally("write", known, answers, answers)
        if not self.do_agree(receipts):
            return None
        if all(self.rule.is_in_group(it, tally) for it in self.rule.live(known)):
            return "by a group"
        return "by a quorum" if self.rule.is_enough("write", known, tally, None) else None

    def write(self) -> Operation[None]:
        if self.rng.random() < 0.8:
            self.heartbeats()
        self.writes += 1
        number, known = self.writes, self.rng.choice(self.laptops)
        gift, group = Known(writes=frozenset({number})), self.rule.group_of(self.rule.list_of(known.records))
        order = self.reachable()
        if self.rng.random() < 0.8:
            order.sort(key=lambda it: it not in group)
        receipts: dict[int, Receipt] = {}
        while who := [it for it in order if it in self.rule.list_of(known.records)][:1]:
            order.remove(who[0])
            receipt = yield from self.sign(who[0], gift)
            # As in the product, an archive signs nothing until it has caught up.
            if not receipt or not receipt.answer.is_sure:
                continue
            receipts[who[0]], stage = receipt, known.stage
            if self.has("receipts-name-their-lists"):
                known = self.rule.learn(known, receipt.answer.known)
            if known.stage != stage:
                break
            if how := self.are_enough(known, receipts):
                self.only_held.add(number)
                return self.confirm(number, how)
        if (yield from self.poll(known, "write", gift)):
            self.confirm(number, "in two rounds")

    def confirm(self, number: int, how: str) -> None:
        self.announced.add(number)
        self.counts[how] += 1
        self.say("write", number, "is confirmed", how)


def search(setting: str, runs: int, omitted: str | None = None) -> tuple[str | None, Counter[str]]:
    """The first seed that fails, if any, and how much happened."""
    counts: Counter[str] = Counter()
    for seed in range(runs):
        world = ReceiptsWorld(SETTINGS[setting], seed, omitted)
        try:
            world.run()
        except ViolationError as violation:
            return f"seed {seed}: {violation}", counts
        counts += world.counts
    return None, counts


def check(runs: int, settings: Sequence[str]) -> bool:
    is_good = True
    for name in settings or SETTINGS:
        failure, counts = search(name, runs // 10 if SETTINGS[name].faults.founders >= 30 else runs)
        print(f"{name:<16}", f"FAILS at {failure}" if failure else f"holds: {dict(counts)}", flush=True)
        is_good &= not failure
    return is_good


def omit(runs: int, parts: Sequence[str]) -> bool:
    is_good = True
    for part in parts or PARTS:
        failure, _ = search(PARTS[part], runs, part)
        print(f"{part:<32} {PARTS[part]:<16}", failure or "NOT FOUND", flush=True)
        is_good &= bool(failure)
    return is_good


def main(command: str = "check", runs: str = "2000", *names: str) -> int:
    return 0 if {"check": check, "omit": omit}[command](int(runs), names) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
