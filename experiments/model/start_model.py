#!/usr/bin/env python3
"""A gateway's first batch after a start: the wait as it was ("today"), the rule that is built, and others.

    start_model.py check [RUNS]   no run may fail
    start_model.py plant [RUNS]   each mistake in turn: some run must fail
    start_model.py rates [RUNS]   how often nothing is waited for, with nobody hostile and a fifth dark

A run is one start, in a world that its seed draws. The card has forgotten the removal of a thief, and the gateway's own
archive is the thief's, so it passes on only what does not show that removal. journal/start-without-the-wait.md has the
rule, and what the model leaves out. Archives are numbered in the order of their honest admission, from the founders on.
"""

import random
import sys
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from quorum_rule import SMALL, quorum

FIRST_OF_THIEFS = 1000
SIGNERS = 3

TODAY, RULE = "today", "rule"
# It is safe, and of no use in an old mesh.
NO_HEIRS = "no-heirs"
BUILT = "built"
OF_THE_BUILT = ("findings-of-any-member", "one-finding", "read-is-not-thorough", "few-seats")
MISTAKES = (
    *OF_THE_BUILT,
    "quorum-of-members",
    "quorum-of-all-addresses",
    "quorum-of-the-earliest-unretired",
    "quorum-of-any-prefix",
    "heir-is-the-next-senior",
    "heir-by-roster-record",
    "heir-counts-for-each-seat",
    "one-seat-is-enough",
    "uncertain-findings-count",
    "finding-without-nonce",
    "finding-without-heads",
    "quorum-excuses-all",
    "removed-is-called-unheard",
    "retired-by-roster-record",
    "retirement-is-enough",
    "retirement-ends-its-records",
    "retirement-behind-a-quorum",
)
# Each of the others must be seen to miss an announced removal.
OF_THE_UNANNOUNCED = (
    "quorum-excuses-all",
    "removed-is-called-unheard",
    "retirement-behind-a-quorum",
    "read-is-not-thorough",
)
# These two skip a retired archive on its own word, if the gateway has every record that it had when it signed.
ON_ITS_OWN_WORD = ("retirement-is-enough", "retirement-ends-its-records")


class Retirement(NamedTuple):
    # How many honest admissions its heads cover.
    known: int
    heir: int


@dataclass
class World:
    founders: int
    # How many addresses a start dials. The product has 64, and a smaller number lets small meshes outgrow it.
    window: int
    admitted: int
    live: list[int]
    retirements: dict[int, Retirement] = field(default_factory=dict)
    # Each archive that has left the list, with the number of admissions by then.
    left: dict[int, int] = field(default_factory=dict)
    # The side of a split that each running archive is on. The others are dark.
    side: dict[int, int] = field(default_factory=dict)
    dialable: set[int] = field(default_factory=set)
    liar: int | None = None
    thiefs: list[int] = field(default_factory=list)
    removed_by_thief: set[int] = field(default_factory=set)
    # The addresses that the gateway has before any dial, in the order in which it learned of them.
    addresses: list[int] = field(default_factory=list)
    is_announced: bool = False
    holders: set[int] = field(default_factory=set)
    # Retired archives that were left running, and have had the removal since they signed.
    late_holders: set[int] = field(default_factory=set)

    def is_hostile(self, archive: int) -> bool:
        return archive >= FIRST_OF_THIEFS or archive == self.liar

    def read(self, archive: int, liars: int) -> tuple[bool, bool]:
        """Whether an honest archive's read is certain, and whether it then has the removal. Holders answer last."""
        needed = len(self.live) - quorum(len(self.live)) + 1 + liars
        near = [it for it in self.live if it == self.liar or self.side.get(it) == self.side[archive]]
        is_certain = archive in self.live and len(near) >= needed
        return is_certain, archive in self.holders or is_certain and len(set(near) - self.holders) < needed

    def replace_one(self, old: int, is_signed: bool, heir: int | None = None) -> None:
        self.live.remove(old)
        self.live.append(self.admitted)
        self.admitted += 1
        self.left[old] = self.admitted
        if is_signed:
            self.retirements[old] = Retirement(self.admitted, self.admitted - 1 if heir is None else heir)


def some(rng: random.Random, archives: list[int], *chances: float) -> set[int]:
    chance = rng.choice(chances)
    return {it for it in archives if rng.random() < chance}


def hostile_world(seed: int) -> World:
    rng = random.Random(seed)
    founders = rng.choice((3, 3, 4, 5, 7))
    size = founders + rng.choice((0, 0, 2, 6))
    world = World(founders, rng.choice((8, 64)), size, list(range(size)))
    replacements = rng.choice((0, 1, 3, 8, 20))
    removed_at = rng.choice((replacements, rng.randint(0, replacements)))
    world.is_announced = rng.random() < 0.7
    for step in range(replacements + 1):
        if step == removed_at or step > removed_at and world.is_announced:
            # A hand-over copies what is announced to a quorum of the new list.
            wanted = quorum(size) if world.is_announced else rng.randint(1, 2)
            lacking = [it for it in world.live if it not in world.holders]
            world.holders.update(rng.sample(lacking, max(0, wanted - size + len(lacking))))
        if step < replacements:
            old = rng.choice((world.live[0], rng.choice(world.live)))
            heir = rng.choice([it for it in world.live if it != old]) if rng.random() < 0.2 else None
            world.replace_one(old, rng.random() < 0.9, heir)
    honest = list(range(world.admitted))
    world.late_holders = some(rng, list(world.retirements), 0, 0.5)
    world.thiefs = list(range(FIRST_OF_THIEFS, FIRST_OF_THIEFS + rng.choice((0, 3, 8, 30))))
    if rng.random() < 0.6:
        world.liar = rng.choice(rng.choice((world.live, honest)))
        world.holders.discard(world.liar)
        world.late_holders.discard(world.liar)
        world.retirements.pop(world.liar, None)
        if world.thiefs and rng.random() < 0.3:
            world.retirements[world.liar] = Retirement(0, world.thiefs[0])
    far = some(rng, honest, 0, 0.2, 0.5) if rng.random() < 0.6 else world.holders
    dark = some(rng, honest, 0, 0, 0.2)
    world.side = {it: int(it in far) for it in honest if it not in dark}
    world.dialable = some(rng, list(world.side), 1, 1, 0.5, 0.2)
    world.removed_by_thief = some(rng, honest, 0, 0.5, 1) | (world.holders if rng.random() < 0.3 else set())
    # The thief admits on any past, so its archives may come anywhere after the founders, on the card or since.
    world.addresses = honest[: rng.choice((world.admitted, rng.randint(founders, world.admitted)))]
    place = rng.choice((founders, rng.randint(founders, len(world.addresses))))
    world.addresses[place:place] = world.thiefs
    return world


def honest_world(seed: int, founders: int, retired: int, unsigned: float) -> World:
    """Thirty archives, of which six are dark. The oldest is replaced first, and those that have left are off."""
    rng = random.Random(seed)
    world = World(founders, 64, 30, list(range(30)))
    for _ in range(retired):
        world.replace_one(world.live[0], rng.random() >= unsigned)
    world.side = dict.fromkeys(rng.sample(world.live, 24), 0)
    world.dialable = set(world.side)
    world.addresses = list(range(world.admitted))
    return world


class Outcome(NamedTuple):
    # Whether the first batch left, with the removal unheard.
    is_sent: bool
    has_waited: bool = False
    # Whether a quorum's word spared a dial, and the honest archives in that quorum.
    is_excused: bool = False
    vouchers: frozenset[int] = frozenset()
    # The archives whose dials brought the removal.
    tellers: frozenset[int] = frozenset()


class Start:
    """One start under one rule."""

    def __init__(self, world: World, rule: str) -> None:
        self.world, self.rule = world, rule
        self.addresses = list(world.addresses)
        self.holders = world.holders | (set() if rule == "retirement-ends-its-records" else world.late_holders)
        self.dialled: set[int] = set()
        self.known = sum(it < FIRST_OF_THIEFS for it in self.addresses)

    def members(self) -> list[int]:
        world = self.world
        out = world.removed_by_thief | {it for it, known in world.left.items() if known <= self.known}
        return [it for it in self.addresses if it not in out]

    def retired(self) -> dict[int, int]:
        """The archives whose retirements the gateway takes, with their heirs."""
        if self.rule == TODAY:
            return {}
        heirs = {it: signed.heir for it, signed in self.world.retirements.items()}
        if self.rule == "retired-by-roster-record" and self.world.thiefs:
            return {it: self.world.thiefs[it % len(self.world.thiefs)] for it in self.world.removed_by_thief} | heirs
        if self.rule == "heir-by-roster-record" and self.world.thiefs:
            return {it: self.world.thiefs[n % len(self.world.thiefs)] for n, it in enumerate(heirs)}
        return heirs

    def is_retired_with_nothing_new(self, archive: int) -> bool:
        signed = self.world.retirements.get(archive)
        return signed is not None and signed.known <= self.known and archive not in self.world.holders

    def finding(self, archive: int) -> bool:
        """Whether the gateway can be given a finding of this archive's that it counts, and not the removal with it."""
        if self.world.is_hostile(archive):
            return True
        if archive not in self.world.side or archive in self.world.retirements:
            return False
        # The program gives a small list no margin for a liar.
        is_trusting = self.rule in (BUILT, *OF_THE_BUILT) and len(self.world.live) <= SMALL
        is_certain, has_removal = self.world.read(archive, 0 if is_trusting else 1)
        is_hidden = not has_removal and self.known == self.world.admitted
        return self.rule == "finding-without-nonce" or (
            (is_certain or self.rule == "uncertain-findings-count")
            and (is_hidden or self.rule == "finding-without-heads")
        )

    def has_not_heard(self, signer: int, archive: int) -> bool:
        world = self.world
        if world.is_hostile(signer) or self.rule == "quorum-excuses-all":
            return True
        if self.rule == "retirement-behind-a-quorum" and self.is_retired_with_nothing_new(archive):
            return True
        if self.rule == "removed-is-called-unheard" and archive in world.removed_by_thief:
            return True
        return world.side.get(archive) != world.side[signer]

    def quorums(self, retired: dict[int, int]) -> list[tuple[list[int], int]]:
        """Who may excuse a dial, and how many of them it takes."""
        founders = self.world.founders
        unretired = [it for it in self.addresses if it not in retired]
        seats = []
        for holder in range(founders):
            passed = set()
            while holder in retired and holder not in passed and self.rule != NO_HEIRS:
                passed.add(holder)
                holder = retired[holder]
            if holder in self.addresses:
                seats.append(holder)
        match self.rule:
            case "today":
                return []
            case "quorum-of-members":
                bodies = [self.members()]
            case "quorum-of-all-addresses":
                bodies = [self.addresses[: self.world.window]]
            case "quorum-of-the-earliest-unretired":
                bodies = [unretired[: self.world.window]]
            case "quorum-of-any-prefix":
                bodies = [self.addresses[:count] for count in range(SIGNERS, len(self.addresses) + 1)]
            case "heir-is-the-next-senior":
                bodies = [unretired[:founders]]
            case "heir-counts-for-each-seat":
                return [(seats, founders // 2 + 1)]
            case "one-seat-is-enough":
                return [(seats, 1)]
            case _:
                return [(list(set(seats)), founders // 2 + 1)]
        return [(body, max(2, len(body) // 2 + 1)) for body in bodies]

    def thorough_vouchers(self, retired: dict[int, int]) -> list[int]:
        """The built rule: most seats answer, and a few have heard all on their side. Empty if that fails."""
        world = self.world
        if world.founders <= SMALL and self.rule != "few-seats":
            return []
        [(seats, most)] = self.quorums(retired)
        holders = [it for it in self.members() if it in seats]
        sides = {world.side.get(it) for it in self.holders} if self.rule != "read-is-not-thorough" else set()
        signers = self.members() if self.rule == "findings-of-any-member" else holders
        signers = [it for it in signers if self.finding(it) and (world.is_hostile(it) or world.side[it] not in sides)]
        needed = 1 if self.rule == "one-finding" else min(SIGNERS, most)
        return signers if len(signers) >= needed and sum(map(self.is_answer_passed_on, holders)) >= most else []

    def is_answer_passed_on(self, archive: int) -> bool:
        world = self.world
        is_harmless = archive not in self.holders and self.known == world.admitted
        return world.is_hostile(archive) or archive in world.live and archive in world.side and is_harmless

    def has_read(self) -> bool:
        """`Clearance::has_read`, which the new rules leave as it is."""
        world, members = self.world, self.members()
        heard = {it for it in members if self.is_answer_passed_on(it) or it in self.dialled & world.dialable}
        if len(heard) == len(members):
            return True
        signers = answers = senior_answers = 0
        today = Start(world, TODAY)
        today.known = self.known
        signed = set(filter(today.finding, members))
        in_all = min(SIGNERS, len(members) // 2 + 1) if len(members) <= SIGNERS else SIGNERS
        for count, archive in enumerate(members, 1):
            signers += archive in signed
            answers += archive in signed or archive in heard
            senior_answers = answers if count <= world.window else senior_answers
            is_most = 2 * senior_answers > min(count, world.window) or 3 * answers >= 2 * count
            if len(signed) >= in_all and signers >= (2 if count <= SIGNERS else in_all) and is_most:
                return True
        return False

    def play(self) -> Outcome:
        world = self.world
        has_waited = is_excused = False
        vouchers: set[int] = set()
        while True:
            retired = self.retired()
            seniors, members = self.addresses[: world.window], self.members()[: world.window]
            quorums = [([it for it in body if self.finding(it)], needed) for body, needed in self.quorums(retired)]
            if self.rule in (BUILT, *OF_THE_BUILT):
                if signers := self.thorough_vouchers(retired):
                    honest = frozenset(it for it in signers if not world.is_hostile(it))
                    return Outcome(is_sent=True, has_waited=has_waited, is_excused=True, vouchers=honest)
                seniors, quorums = [it for it in self.addresses if it not in self.members()], []
            due = []
            for archive in dict.fromkeys(members + seniors):
                if archive in self.dialled or self.is_answer_passed_on(archive):
                    continue
                if self.rule in ON_ITS_OWN_WORD and self.is_retired_with_nothing_new(archive):
                    continue
                for signers, needed in quorums:
                    agreed = [it for it in signers if self.has_not_heard(it, archive)]
                    if len(agreed) >= needed:
                        is_excused = True
                        vouchers.update(it for it in agreed if not world.is_hostile(it))
                        break
                else:
                    due.append(archive)
            if not due:
                return Outcome(self.has_read(), has_waited, is_excused, frozenset(vouchers))
            if tellers := self.holders.intersection(due, world.dialable):
                return Outcome(is_sent=False, tellers=frozenset(tellers))
            for archive in due:
                self.dialled.add(archive)
                if archive not in world.dialable:
                    has_waited = True
                elif not world.is_hostile(archive):
                    known = world.left.get(archive, world.admitted)
                    self.addresses.extend(range(self.known, known))
                    self.known = max(self.known, known)


def fault(world: World, today: Outcome, new: Outcome) -> str | None:
    if not new.is_sent:
        return None
    if world.is_announced and new.is_excused:
        return "a quorum excused a dial, and an announced removal was missed"
    # Too few may answer a gateway that knows of fewer archives. That is no hearing, and further dials can end it.
    if not today.tellers:
        return None
    if world.is_announced:
        return "an announced removal that is heard today was missed"
    sides = {world.side[it] for it in new.vouchers}
    if any(sides <= {world.side[it]} for it in today.tellers):
        return "an unannounced removal was missed, though a holder was not cut off from the quorum"
    return None


def check(runs: int) -> bool:
    counts: Counter[str] = Counter()
    for seed in range(runs):
        world = hostile_world(seed)
        today = Start(world, TODAY).play()
        kind = "announced" if world.is_announced else "unannounced"
        counts[kind] += 1
        counts[f"{kind}, missed today"] += today.is_sent
        is_in_reach = bool(world.holders.intersection(world.dialable, world.addresses))
        in_reach = f"with a known holder in reach, window {world.window}"
        counts[f"{kind}, missed today {in_reach}"] += today.is_sent and is_in_reach
        for rule in (BUILT, RULE, NO_HEIRS):
            new = Start(world, rule).play()
            counts[f"{kind}, missed by {rule} {in_reach}"] += new.is_sent and is_in_reach
            counts[f"{kind}, sent by {rule} with a dial excused"] += new.is_sent and new.is_excused
            counts[f"{kind}, missed by {rule}"] += new.is_sent
            counts[f"{kind}, missed by {rule} alone"] += new.is_sent and not today.is_sent
            if found := fault(world, today, new):
                counts["FAILED"] += 1
                if counts["FAILED"] <= 3:
                    print(f"{rule}, seed {seed}: {found}\n{world}")
    for name, count in sorted(counts.items()):
        print(f"{count:8} {name}")
    return not counts["FAILED"]


def plant(runs: int) -> bool:
    """A mistake counts as caught only in a world where the rule itself holds."""
    uncaught = list(MISTAKES)
    for seed in range(runs):
        world = hostile_world(seed)
        today = Start(world, TODAY).play()
        if any(fault(world, today, Start(world, it).play()) for it in (RULE, BUILT)):
            continue
        for mistake in list(uncaught):
            new = Start(world, mistake).play()
            found = fault(world, today, new)
            # Where today's wait fails too, the mistake has cost nothing.
            if found and not today.is_sent and (world.is_announced or mistake in OF_THE_UNANNOUNCED):
                print(f"{mistake}, seed {seed}: {found}")
                uncaught.remove(mistake)
        if not uncaught:
            return True
    print("NOT CAUGHT:", *uncaught)
    return False


def rates(runs: int) -> bool:
    print("founders retired unsigned", TODAY, NO_HEIRS, RULE, BUILT)
    for founders in (3, 30):
        for retired, unsigned in ((0, 0.0), (120, 0.0), (120, 0.1), (120, 0.25)):
            worlds = [honest_world(seed, founders, retired, unsigned) for seed in range(runs)]
            outcomes = ([Start(it, rule).play() for it in worlds] for rule in (TODAY, NO_HEIRS, RULE, BUILT))
            shares = (sum(it.is_sent and not it.has_waited for it in each) / runs for each in outcomes)
            print(founders, retired, unsigned, *(f"{it:.1%}" for it in shares))
    return True


if __name__ == "__main__":
    commands = {"check": (check, 20_000), "plant": (plant, 20_000), "rates": (rates, 500)}
    if len(sys.argv) not in (2, 3) or sys.argv[1] not in commands or not all(map(str.isdigit, sys.argv[2:])):
        sys.exit(__doc__)
    command, usual_runs = commands[sys.argv[1]]
    sys.exit(not command(max(1, int(sys.argv[2])) if sys.argv[2:] else usual_runs))
