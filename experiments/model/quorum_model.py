#!/usr/bin/env python3
"""A randomised model of announcing, reading and handing over, by the rule in quorum_rule.py.

    quorum_model.py check [RUNS [SETTING...]]   the whole rule: no run may fail
    quorum_model.py omit [RUNS [PART...]]       each part left out in turn: some run must fail
    quorum_model.py show SETTING SEED [PART]    the story of one run

Two things must hold. A certain read has every write that was announced before the read began. And once the
faults stop, the mesh settles on one list, with a restatement only where half of a live list has gone.
A removal is announced and read as a write is, so "write" stands for both.

Each operation is a generator that can be paused for ever between any two answers, and that asks only the archives
on its side of a split. The model leaves out timing, bodies, witnesses, the first list, lists of fewer than three,
and a second restatement.
"""

import itertools
import random
import sys
from collections import Counter
from collections.abc import Generator, Iterable, Sequence
from typing import NamedTuple, TypeVar

from quorum_rule import (
    FAULTS,
    RESTATEMENT,
    SIGNERS,
    THIEF_IS_REMOVED,
    Archives,
    Known,
    Purpose,
    Record,
    Roster,
    Rule,
    Signed,
    Tally,
)

T = TypeVar("T")
# An operation yields the archive that it is asking.
Operation = Generator[int, None, T]

THIEFS_ARCHIVES = frozenset(range(100, 140))
THIEFS_RECORD = 100


class Setting(NamedTuple):
    founders: int
    has_liar: bool
    # How many records there are, and how many archives each may admit and remove.
    records: int = 0
    admits: int = 0
    removes: int = 0
    faults: int = FAULTS
    # A small list cannot lose an archive unless that is forced. Those that leave go on running.
    may_force: bool = False
    # Any number of archives die, and the operator removes them or restates the roster.
    has_disasters: bool = False
    has_races: bool = False
    # Each completion reaches most archives at once, and hand-overs often end in the midst of a read.
    has_quick_gossip: bool = False
    # "backdates": a removed admin signs on an early past. "swamps": its archives were on the list already.
    thief: str | None = None


SETTINGS = {f"{n}": Setting(n, True) for n in (3, 4, 5, 6, 7, 30)}
SETTINGS |= {f"{n}-no-liar": Setting(n, False) for n in (3, 4, 5)}
SETTINGS |= {
    "changes": Setting(7, True, records=3, admits=4, removes=1),
    "changes-no-liar": Setting(3, False, records=3, admits=4),
    "changes-even": Setting(6, True, records=1, admits=8),
    "changes-small": Setting(5, False, records=1, admits=8),
    "changes-30": Setting(30, True, records=3, admits=8, removes=4),
    "one-of-4-leaves": Setting(4, False, records=1, admits=8, removes=1, faults=1, may_force=True),
    "two-of-5-leave": Setting(5, False, records=1, admits=8, removes=2, faults=0, may_force=True),
    "races": Setting(3, False, records=4, admits=6, has_races=True),
    "gossip": Setting(3, False, records=2, admits=8, has_races=True, has_quick_gossip=True),
    "races-liar": Setting(6, True, records=3, admits=8, removes=1, has_races=True),
    "forced": Setting(7, True, records=2, admits=2, has_disasters=True),
    "forced-small": Setting(4, False, records=2, admits=1, has_disasters=True),
    "thief": Setting(7, True, records=2, admits=2, thief="backdates"),
    "thief-small": Setting(3, True, records=2, admits=2, thief="backdates"),
    "thief-swamps": Setting(6, True, thief="swamps"),
}

# Each part of the rule, and a setting in which leaving it out is quickly found.
PARTS = {
    "quorum-grows-with-list": "7",
    "margin-for-liar": "6",
    "unsure-are-discounted": "6",
    "catch-up": "4",
    "announce-needs-steady": "4-no-liar",
    "read-needs-steady": "3-no-liar",
    "three-signers": "5",
    "catching-up-consults": "3-no-liar",
    "calm-is-from-before-the-call": "3-no-liar",
    "announce-ends-certain": "changes-even",
    "small-hand-over-needs-all": "changes-small",
    "old-list-stays-live": "changes",
    "proposed-list-is-live": "changes-no-liar",
    "writes-are-carried": "changes-no-liar",
    "overtaken-hand-over-stops": "races",
    "new-lists-are-asked-afresh": "gossip",
    "force-hears-all-who-stay": "forced",
    "signers-of-our-list": "thief",
    "several-signers": "thief",
    "restatement-outranks": "thief-swamps",
    "unproved-answers-are-discounted": "gossip",
    # These are not parts but limits: the model shows that they are real.
    "limit:liar-in-small-list": "3",
    "limit:forced-out-but-alive": "forced",
    "limit:three-liars-in-a-list": "thief-swamps",
}


class ViolationError(Exception):
    pass


class Answer(NamedTuple):
    start: int
    is_sure: bool
    known: Known
    # How often it has answered one that was catching up or handing over.
    consulted: int = 0

    @property
    def spell(self) -> tuple[int, int]:
        """An archive is *calm* while this stays the same."""
        return self.start, self.consulted


class Archive:
    def __init__(self, known: Known) -> None:
        self.known, self.images = known, [known]
        self.start, self.is_sure, self.consulted = 0, True, 0
        self.has_forgotten = False  # Only the model knows this. It bounds the faults.

    def store(self, rule: Rule, known: Known) -> None:
        self.known = rule.learn(self.known, known)
        if self.known != self.images[-1]:
            self.images.append(self.known)


class World:
    def __init__(self, setting: Setting, seed: int, omitted: str | None = None) -> None:
        self.setting, self.rng = setting, random.Random(seed)
        founders = frozenset(range(setting.founders))
        swamp = THIEFS_ARCHIVES if setting.thief == "swamps" else frozenset()
        self.rule = Rule(founders | swamp, omitted, setting.has_liar, setting.may_force)
        self.story: list[tuple[object, ...]] = []
        # Every archive has heard of the thief's removal. A laptop may not have.
        self.first = Known(frozenset({THIEF_IS_REMOVED})) if setting.thief else Known()
        self.archives = [Archive(self.first) for _ in range(self.draw_records(founders))]
        self.liar = self.rng.choice(sorted(founders)) if setting.has_liar else None
        self.laptops = [Known(), self.first]  # All that a reader has ever known, to start a stale one from.
        self.dead: set[int] = set()
        self.cut_off: set[int] = set()
        self.writes = 0
        # The last spell that a checker has heard from each archive.
        self.last_spells = dict.fromkeys(range(len(self.archives)), (0, 0))
        self.announced: set[int] = set()
        self.excused: set[int] = set()
        self.running: list[tuple[str, Operation[object]]] = []
        self.counts: Counter[str] = Counter()
        self.is_calm = False
        self.forged = self.forgery() if setting.thief else Known()
        # Each run has its own weather, so that rare mixtures come up.
        scale = min(1, 8 / len(self.archives))
        self.p_loss = self.rng.choice([0, 0.03, 0.15, 0.5]) * scale
        self.p_recover = self.rng.choice([0, 0.5, 1])
        self.p_pause = self.rng.choice([0.02, 0.1, 0.4]) * scale
        self.p_split = self.rng.choice([0, 0.3])
        if setting.has_quick_gossip:
            self.p_loss, self.p_pause, self.p_split = 0, self.rng.choice([0.05, 0.2]), 0
        elif setting.has_races:  # Fewer faults, so that many hand-overs overlap and finish.
            self.p_loss, self.p_pause, self.p_split = self.p_loss / 20, self.p_pause / 3, 0

    def draw_records(self, founders: Archives) -> int:
        """Makes the records that admins will sign, concurrently or not. Says how many archives there are in all."""
        rng, count = self.rng, len(founders)
        for number in range(self.setting.records):
            admits = frozenset(range(count, count + rng.randint(1, self.setting.admits)))
            removes = frozenset(rng.sample(sorted(founders), rng.randint(0, self.setting.removes)))
            self.rule.records[number] = Record(admits, removes)
            count += len(admits)
        if self.setting.thief:
            removes = frozenset(rng.sample(sorted(founders), rng.choice([0, 0, 1, len(founders)])))
            self.rule.records[THIEFS_RECORD] = Record(THIEFS_ARCHIVES, removes, is_thiefs=True)
        self.say("the records are", self.rule.records)
        return count

    def has(self, part: str) -> bool:
        return self.rule.has(part)

    def say(self, *words: object) -> None:
        self.story.append(words)

    # What honest machines do.

    def poll(
        self,
        known: Known,
        purpose: Purpose = "read",
        gift: Known | None = None,
        target: Roster | None = None,
        consults: bool = False,
    ) -> Operation[Known | None]:
        """Asks in rounds, and has the gift stored. Returns all that it has learned, or None if it gave up."""
        order, stage = self.reachable(), known.stage
        before = dict(self.last_spells) if self.has("calm-is-from-before-the-call") else self.last_spells
        earlier: dict[int, Answer] = {}
        for _ in range(6):
            answers: dict[int, Answer] = {}
            # A round ends as soon as a second one like it would do. So quorums are as small as can be.
            while not self.rule.is_enough(purpose, known, self.tally(purpose, known, answers, answers), target):
                # A machine talks only to those that its own roster lists.
                members = self.rule.list_of(known.records)
                who = next((it for it in order if it not in answers and it in members), None)
                if who is None:
                    return None
                answer = yield from self.ask(who, gift, consults or purpose == "hand-over")
                if answer is None:
                    order.remove(who)
                    continue
                answers[who], known = answer, self.rule.learn(known, answer.known)
                if purpose == "hand-over" and known.stage != stage and self.has("overtaken-hand-over-stops"):
                    return None
                if known.stage != stage and self.has("new-lists-are-asked-afresh"):
                    # What a new list said before its hand-over had ended must not count once it stands alone.
                    stage, answers, earlier = known.stage, {}, {}
            if purpose == "write":
                self.last_spells.update({who: it.spell for who, it in answers.items()})
                if self.are_calm(known, answers, before):
                    self.counts["in one round"] += not earlier
                    return known
            if self.rule.is_enough(purpose, known, self.tally(purpose, known, answers, earlier), target):
                return known
            earlier = answers
        return None

    def are_calm(self, known: Known, answers: dict[int, Answer], before: dict[int, tuple[int, int]]) -> bool:
        """One round announces a write, if no archive of its quorum has restarted or been consulted since it began."""
        calm = {who: it for who, it in answers.items() if it.is_sure and it.spell == before.get(who)}
        return self.rule.is_enough("write", known, self.tally("write", known, calm, calm), None)

    def tally(self, purpose: Purpose, known: Known, answers: dict[int, Answer], earlier: dict[int, Answer]) -> Tally:
        members = self.rule.list_of(known.records)
        counted = {
            who: it
            for who, it in answers.items()
            if who in members
            and (self.rule.counts(purpose, known, it.known) or not self.has("overtaken-hand-over-stops"))
        }
        needs_steady = self.has("read-needs-steady" if purpose == "read" else "announce-needs-steady")
        steady = (who for who, it in counted.items() if who in earlier and earlier[who].start == it.start)
        sure = (who for who, it in counted.items() if it.is_sure or not self.has("unsure-are-discounted"))
        return Tally(frozenset(sure), frozenset(steady if needs_steady else counted))

    def write(self) -> Operation[None]:
        self.writes += 1
        number = self.writes
        # One honest signer of three is enough, so the model has one. With fewer, it could be the liar.
        is_forged = not self.has("three-signers") and self.rng.random() < 0.5
        gift = Known(writes=frozenset({number}))
        if is_forged or (yield from self.poll(self.rng.choice(self.laptops), "write", gift)):
            self.announced.add(number)
            self.counts["announced"] += 1
            self.say("write", number, "is announced")

    def read(self, laptop: Known | None = None) -> Operation[bool]:
        owed = set(self.announced)
        laptop = laptop or self.rng.choice([Known(), *self.laptops[-2:], self.rng.choice(self.laptops)])
        known = yield from self.poll(laptop)
        if not known:
            return False
        self.counts["certain reads"] += 1
        self.laptops.append(known._replace(writes=frozenset()))
        is_swamped = self.setting.thief == "swamps" and self.has("limit:three-liars-in-a-list")
        if (missed := owed - known.writes - self.excused) and not is_swamped:
            raise ViolationError(f"a certain read lacks {missed}")
        return True

    def catch_up(self, who: int) -> Operation[None]:
        archive = self.archives[who]
        start = archive.start
        consults = self.has("catching-up-consults")
        known = (yield from self.poll(archive.known, consults=consults)) if self.has("catch-up") else archive.known
        if known and archive.start == start:
            archive.store(self.rule, known)
            archive.is_sure, archive.has_forgotten = True, False
            self.counts["catch-ups"] += 1
            self.say(who, "has caught up")

    def hand_over(self, known: Known) -> Operation[Known | None]:
        """One honest signer hands over to the roster that it has. Returns what it then knows."""
        target = known.records
        if not self.rule.is_later(target, known.completed):
            return None
        # Signers come from every live list, so that whichever of those is completed meanwhile, the proposal stands.
        signed = Signed(target, self.signers([target, *self.rule.live(known)], target))
        proposed = self.rule.learn(known, Known(target, proposals=frozenset({signed})))
        if not all(self.rule.is_vouched(signed, it) for it in self.rule.live(known) - {target}):
            return None
        self.laptops.append(proposed._replace(writes=frozenset()))
        learned = yield from self.poll(proposed, "hand-over", proposed, target)
        if not learned:
            return None
        carried = learned if self.has("writes-are-carried") else proposed
        if not (yield from self.poll(learned, "hand-over", carried, target)):
            return None
        # The completion reaches one reader and as a rule one archive. From there it spreads, or does not.
        self.laptops.append(Known(target, (*known.completions, signed)))
        hearers = 2 * len(self.archives) if self.setting.has_quick_gossip else 1
        for archive in self.rng.choices(self.archives, k=hearers):
            archive.store(self.rule, self.laptops[-1])
        self.counts["hand-overs"] += 1
        self.say("the hand-over to", set(target), "is complete")
        return self.laptops[-1]

    def signers(self, rosters: Iterable[Roster], target: Roster) -> Archives:
        staying = [sorted(self.rule.list_of(it) & self.rule.list_of(target) - THIEFS_ARCHIVES) for it in rosters]
        return frozenset().union(*(self.rng.sample(it, min(SIGNERS, len(it))) for it in staying))

    def change_list(self) -> Operation[Known | None]:
        numbers = range(self.setting.records)
        # Small rosters are more often concurrent.
        records = frozenset(self.rng.sample(numbers, min(self.rng.randint(1, len(numbers)) for _ in range(2))))
        known = self.rule.learn(self.rng.choice(self.laptops), Known(records | self.first.records))
        return self.hand_over(known)

    def disaster(self) -> None:
        """Any number of archives go for good. The operator forces them out, and no disk is lost meanwhile."""
        if self.dead or self.cut_off:
            return
        known = self.gather(range(len(self.archives)))
        members = self.rule.list_of(known.records)
        staying = frozenset(self.rng.sample(sorted(members), self.rng.randint(3, max(3, len(members) - 1))))
        self.say("all are forced out but", set(staying))
        self.force_out(staying, known)

    def force_out(self, staying: Archives, known: Known) -> None:
        gone = set(range(len(self.archives))) - staying
        (self.dead if self.has("limit:forced-out-but-alive") else self.cut_off).update(gone)
        # No rule can recover what only the departed and the liar knew.
        self.excused |= set(range(self.writes + 1)) - self.gather(staying - {self.liar}).writes
        self.running.clear()
        lists = [self.rule.list_of(it) for it in self.rule.live(known)]
        number = RESTATEMENT
        if all(2 * len(it & staying) > len(it) for it in lists) and not self.setting.thief:
            number = self.setting.records
        self.rule.records[number] = Record(staying, frozenset(gone))
        self.counts["restatements" if number == RESTATEMENT else "forced"] += 1
        rule, self.rule = self.rule, self.rule.forcing()
        was_calm, self.is_calm = self.is_calm, True
        self.finish(self.hand_over(known._replace(records=known.records | {number}, writes=frozenset())))
        self.rule, self.is_calm = rule, was_calm

    def gather(self, archives: Iterable[int]) -> Known:
        known = self.first
        for other in [*self.laptops, *(self.archives[who].known for who in sorted(archives))] * 2:
            known = self.rule.learn(known, other)
        return known

    # The adversary.

    def reachable(self) -> list[int]:
        """The archives that one operation can reach, in the order in which they will answer."""
        order = list(range(len(self.archives)))
        self.rng.shuffle(order)
        thiefs = sorted(THIEFS_ARCHIVES) if self.setting.thief else []
        if self.is_calm:
            return order
        if self.cut_off:
            is_outside = self.rng.random() < 0.5
            order = [it for it in order if (it in self.cut_off) == is_outside]
        if self.rng.random() < 0.7:
            order.sort(key=lambda it: sum(map(len, self.archives[it].known)))  # The most ignorant answer first.
        return thiefs + (order[: self.rng.randint(1, len(order))] if self.rng.random() < self.p_split else order)

    def forgery(self) -> Known:
        """The thief's roster, on any past, with a proposal or a completion that all of its helpers have signed."""
        base = self.rng.choice([Known(), *self.laptops])
        roster = base.records | {THIEFS_RECORD}
        helpers = THIEFS_ARCHIVES if self.liar is None else THIEFS_ARCHIVES | {self.liar}
        if self.rng.random() < 0.5:
            return base._replace(records=roster, proposals=frozenset({Signed(roster, helpers)}))
        return base._replace(records=roster, completions=(*base.completions, Signed(roster, helpers)))

    def lie(self, who: int, gift: Known | None) -> Answer:
        """It stores nothing, hides every write, and shows whichever proposals and completions it likes."""
        self.say(" ", who, "lies")
        if self.is_calm or (gift and self.rng.random() < 0.7):
            return Answer(0, True, (gift or Known())._replace(writes=frozenset()))
        if self.setting.thief and (who in THIEFS_ARCHIVES or self.rng.random() < 0.7):
            return Answer(0, True, self.forged if self.rng.random() < 0.9 else self.forgery())
        return Answer(0, True, self.rng.choice([Known(), self.rng.choice(self.laptops)]))

    def ask(self, who: int, gift: Known | None, consults: bool = False) -> Operation[Answer | None]:
        yield who
        if who in self.dead:
            return None
        if who == self.liar or who in THIEFS_ARCHIVES:
            answer = self.lie(who, gift)
        else:
            archive = self.archives[who]
            archive.store(self.rule, gift or Known())
            shown = archive.known
            if not self.is_calm and self.rng.random() < 0.1:  # The proof of its list may not reach us.
                shown = shown._replace(completions=tuple(Signed(it.roster, frozenset()) for it in shown.completions))
            archive.consulted += consults
            answer = Answer(archive.start, archive.is_sure, shown, archive.consulted)
            self.say(" ", who, "answers", archive.start, archive.is_sure)
        yield who  # The answer may be long on its way.
        return answer

    def restart(self, who: int, loses_disk: bool) -> None:
        if who == self.liar or who in THIEFS_ARCHIVES:
            return
        archive = self.archives[who]
        others = sum(it.has_forgotten for it in self.archives if it is not archive) + (self.liar is not None)
        archive.start, archive.is_sure = archive.start + 1, False
        if loses_disk and others < self.setting.faults:
            archive.known = self.rng.choice([self.first, self.rng.choice(archive.images)])
            archive.has_forgotten = True
            self.counts["lost disks"] += 1
        self.say(who, "restarts with", archive.known)

    def finish(self, operation: Operation[T]) -> T:
        try:
            while True:
                next(operation)
        except StopIteration as end:
            outcome: T = end.value
            return outcome

    def advance(self, name: str, operation: Operation[object]) -> None:
        """Runs an operation for a while, and harms the archives just before or after they answer it."""
        self.say(name, "runs")
        for who in operation:
            if who in THIEFS_ARCHIVES:
                continue
            if self.rng.random() < self.p_loss:
                if self.rng.random() < self.p_recover:
                    for other in [it for it, archive in enumerate(self.archives) if archive.has_forgotten]:
                        self.say(other, "tries to catch up")
                        self.finish(self.catch_up(other))
                self.restart(who, loses_disk=True)
            if self.setting.has_quick_gossip and self.running and self.rng.random() < self.p_pause:
                # Another operation runs to its end between two answers.
                self.finish(self.running.pop(self.rng.randrange(len(self.running)))[1])
            if self.rng.random() < self.p_pause:
                self.running.append((name, operation))
                return

    def begin(self, kind: str) -> Operation[object] | None:
        rng, everyone = self.rng, range(len(self.archives))
        unsure = [it for it in everyone if not self.archives[it].is_sure]
        if kind == "restart":
            for who in rng.sample(everyone, rng.choice([1, 1, 2, len(everyone)])):
                self.restart(who, loses_disk=rng.random() < 0.5)
        elif kind == "gossip":
            rng.choice(self.archives).store(self.rule, rng.choice(self.archives).known)
        elif kind == "catch up" and unsure:
            return self.catch_up(rng.choice(unsure))
        elif kind == "hand over" and self.setting.records and not (self.dead or self.cut_off):
            return self.change_list()
        elif kind == "disaster" and self.setting.has_disasters:
            self.disaster()
        elif kind in ("write", "read"):
            return self.write() if kind == "write" else self.read()
        return None

    def run(self) -> None:
        kinds = ["write", "read", "read", "resume", "resume", "restart", "gossip", "catch up", "hand over", "disaster"]
        weights = [self.rng.choice([1, 3]) for _ in kinds[:5]] + [self.rng.choice([0, 1, 2]) for _ in kinds[5:]]
        if self.setting.has_races:
            weights[kinds.index("hand over")] = 3
        for step, kind in enumerate(self.rng.choices(kinds, weights, k=60 if self.setting.has_races else 40)):
            if kind == "resume" and self.running:
                self.advance(*self.running.pop(self.rng.randrange(len(self.running))))
            elif operation := self.begin(kind):
                self.advance(f"{kind} #{step}", operation)
        if not self.setting.has_disasters and (not self.rule.omitted or self.setting.thief):
            self.settle()

    def settle(self) -> None:
        """Once the faults stop, one list is left and reads are certain, whatever a thief goes on to sign."""
        self.is_calm = True
        everyone = frozenset(range(len(self.archives)))
        self.laptops.append(Known(frozenset(range(self.setting.records))))
        self.finish(self.hand_over(self.gather(everyone)))
        known = self.gather(everyone)
        # A backdated removal holds, so that outage takes a restatement whatever the rule of lists is.
        thiefs = self.rule.records.get(THIEFS_RECORD)
        if thiefs and (thiefs.removes or self.setting.thief == "swamps"):
            self.force_out(everyone, known)
        elif known.completed != known.records:
            staying = self.rule.list_of(known.records)
            if not any(self.rule.list_of(it) - staying for it in self.rule.live(known)):
                raise ViolationError("a hand-over is stuck, though no archive has left")
            self.force_out(staying, known)
        known = self.gather(everyone)
        for _ in range(8 if thiefs else 0):
            known = self.rule.learn(known, self.forgery())
        for archive in self.archives:
            archive.store(self.rule, known)
        if len(self.rule.live(known)) > 1 or not self.finish(self.read(known)):
            raise ViolationError("the mesh does not settle")


def search(setting: str, runs: int, omitted: str | None = None) -> tuple[str | None, Counter[str]]:
    """The first seed that fails, if any, and how much happened."""
    counts: Counter[str] = Counter()
    for seed in range(runs):
        world = World(SETTINGS[setting], seed, omitted)
        try:
            world.run()
        except ViolationError as violation:
            return f"seed {seed}: {violation}", counts
        counts += world.counts
    return None, counts


LOG_PARTS = ["after-receipts", "signed-start", "ancestry-by-hash"]


def search_logs(omitted: str | None = None) -> str | None:
    """Tries every state of a forked log. The announcements that are kept must name just what is replicated."""
    chains = {"a1": ["a1"], "a2": ["a1", "a2"], "a3": ["a1", "a2", "a3"], "b2": ["a1", "b2"], "b3": ["a1", "b2", "b3"]}

    def marks(run: list[str]) -> set[str]:
        return {it[1] for it in run} if omitted == "ancestry-by-hash" else set(run)

    for states in itertools.product(["unsent", "half sent", "replicated"], repeat=len(chains)):
        state = dict(zip(chains, states, strict=True))
        replicated = {it for it in chains if state[it] == "replicated"}
        named = {it for it in chains if state[it] != "unsent"} if omitted == "after-receipts" else replicated
        runs = [list(itertools.takewhile(named.__contains__, reversed(chains[tip]))) for tip in named]
        if omitted == "signed-start":
            runs = [chains[run[0]][::-1] for run in runs]
        kept = [run for run in runs if not any(marks(run) < marks(other) for other in runs)]
        if set().union(*kept) != replicated:
            return str(state)
    return None


def show(setting: str, seed: str, omitted: str | None = None) -> None:
    world = World(SETTINGS[setting], int(seed), omitted)
    try:
        world.run()
    except ViolationError as violation:
        world.say(violation)
    for words in world.story:
        print(*words)


def check(runs: int, settings: Sequence[str]) -> bool:
    is_good = True
    for name in settings or SETTINGS:
        failure, counts = search(name, runs // 10 if SETTINGS[name].founders >= 30 else runs)
        print(f"{name:<16}", f"FAILS at {failure}" if failure else f"holds: {dict(counts)}", flush=True)
        is_good &= not failure
    print(f"{'logs':<16}", search_logs() or "holds")
    return is_good and not search_logs()


def omit(runs: int, parts: Sequence[str]) -> bool:
    is_good = True
    for part in parts or [*PARTS, *LOG_PARTS]:
        failure = search(PARTS[part], runs, part)[0] if part in PARTS else search_logs(part)
        print(f"{part:<32} {PARTS.get(part, 'logs'):<16}", failure or "NOT FOUND", flush=True)
        is_good &= bool(failure)
    return is_good


def main(command: str = "check", *rest: str) -> int:
    if command == "show":
        show(*rest)
        return 0
    if command == "check":
        return 0 if check(int(rest[0]) if rest else 2_000, rest[1:]) else 1
    return 0 if omit(int(rest[0]) if rest else 100_000, rest[1:]) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
