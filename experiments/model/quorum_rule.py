"""The rule of quorums and hand-overs, with no schedule. "Quorums" in docs/DESIGN.md defines the words.

`crates/sync/src/quorum/` is the same rule in the product. `quorum_model.py` plays it against an adversary.
"""

from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

FAULTS = 2
SMALL = 5
SIGNERS = 3

Archives = frozenset[int]
Roster = frozenset[int]
Purpose = Literal["read", "write", "hand-over"]

FOUNDING: Roster = frozenset()
# Two records have fixed numbers. All others admit and remove archives.
THIEF_IS_REMOVED, RESTATEMENT = -1, -2


class Record(NamedTuple):
    admits: Archives
    removes: Archives
    is_thiefs: bool = False


class Signed(NamedTuple):
    """A proposal or a completion."""

    roster: Roster
    signers: Archives


class Known(NamedTuple):
    """What one machine has on its disk. All of it is signed, so a liar can hide it and cannot forge it."""

    records: Roster = FOUNDING
    completions: tuple[Signed, ...] = ()
    proposals: frozenset[Signed] = frozenset()
    writes: frozenset[int] = frozenset()

    @property
    def completed(self) -> Roster:
        return self.completions[-1].roster if self.completions else FOUNDING

    @property
    def stage(self) -> tuple[Roster, frozenset[Roster]]:
        return self.completed, frozenset(it.roster for it in self.proposals)


class Tally(NamedTuple):
    sure: Archives
    steady: Archives


def quorum(n: int) -> int:
    return min(n, 3) if n <= SMALL else (n + 1) // 2 + 1


def is_certain(n: int, sure: int, steady: int, liars: int) -> bool:
    def overlapping(faulty: int) -> int:
        return min(n, n - quorum(n) + faulty + 1)

    return sure >= overlapping(liars) or steady >= overlapping(FAULTS)


@dataclass(frozen=True)
class Rule:
    """The rule for one mesh, with at most one part left out."""

    founders: Archives
    omitted: str | None
    has_liar: bool
    may_force: bool
    records: dict[int, Record] = field(default_factory=dict)

    def has(self, part: str) -> bool:
        return part != self.omitted

    def list_of(self, roster: Roster) -> Archives:
        if RESTATEMENT in roster:
            return self.records[RESTATEMENT].admits
        records = [self.records[it] for it in roster if it != THIEF_IS_REMOVED]
        admitted = (it.admits for it in records if not (it.is_thiefs and THIEF_IS_REMOVED in roster))
        return self.founders.union(*admitted).difference(*(it.removes for it in records))

    def live(self, known: Known) -> set[Roster]:
        completed, proposed = known.stage
        if not self.has("proposed-list-is-live"):
            return {completed}
        if proposed and not self.has("old-list-stays-live"):
            return set(proposed)
        return {completed, *proposed}

    # Which proposals and completions a machine takes.

    def is_restated(self, roster: Roster, since: Roster) -> bool:
        return RESTATEMENT in roster - since and self.has("restatement-outranks")

    def is_later(self, roster: Roster, than: Roster) -> bool:
        return than < roster or self.is_restated(roster, than)

    def is_vouched(self, signed: Signed, by: Roster) -> bool:
        """Whether enough archives of the list of `by` have signed."""
        is_own_word = self.is_restated(signed.roster, by) or not self.has("signers-of-our-list")
        archives = self.list_of(signed.roster if is_own_word else by)
        needed = min(SIGNERS, len(archives) // 2 + 1) if self.has("several-signers") else 1
        return len(archives & signed.signers) >= needed

    def learn(self, ours: Known, theirs: Known) -> Known:
        ours = ours._replace(records=ours.records | theirs.records, writes=ours.writes | theirs.writes)

        def is_taken(signed: Signed) -> bool:
            return self.is_later(signed.roster, ours.completed) and self.is_vouched(signed, ours.completed)

        for completion in theirs.completions:
            if is_taken(completion):
                ours = ours._replace(completions=(*ours.completions, completion))
        return ours._replace(proposals=frozenset(filter(is_taken, ours.proposals | theirs.proposals)))

    # Which answers count, and how many will do.

    def counts(self, purpose: Purpose, ours: Known, theirs: Known) -> bool:
        if purpose == "hand-over":
            return theirs.stage == ours.stage
        is_behind_us = theirs.completed == ours.completed or self.is_later(ours.completed, theirs.completed)
        return is_behind_us or not self.has("unproved-answers-are-discounted")

    def is_enough(self, purpose: Purpose, known: Known, tally: Tally, target: Roster | None) -> bool:
        def passes(roster: Roster) -> bool:
            archives = self.list_of(roster)
            if purpose == "read":
                return self.is_read(archives, tally)
            if target is None or roster == target:
                return self.is_announced(archives, tally)
            return self.is_retired(archives, tally) or self.is_forced(roster, target, tally)

        return all(map(passes, self.live(known)))

    def is_read(self, archives: Archives, tally: Tally) -> bool:
        # A small list may do without the margin. That is safe only if nobody lies.
        is_lenient = len(archives) <= SMALL and not (self.has_liar and self.has("limit:liar-in-small-list"))
        liars = 0 if is_lenient or not self.has("margin-for-liar") else 1
        return is_certain(len(archives), len(archives & tally.sure), len(archives & tally.steady), liars)

    def is_announced(self, archives: Archives, tally: Tally) -> bool:
        keepers = len(archives & tally.steady)
        if not self.has("quorum-grows-with-list"):
            return keepers >= 3
        must_read = len(archives) > SMALL and self.has("announce-ends-certain")
        return keepers >= quorum(len(archives)) and (not must_read or self.is_read(archives, tally))

    def is_retired(self, archives: Archives, tally: Tally) -> bool:
        if len(archives) <= SMALL and self.has("small-hand-over-needs-all"):
            return archives <= tally.steady
        return self.is_announced(archives, tally)

    def is_forced(self, roster: Roster, target: Roster, tally: Tally) -> bool:
        archives = self.list_of(roster)
        staying = archives & self.list_of(target)
        is_allowed = self.is_restated(target, roster) or (self.may_force and 2 * len(staying) > len(archives))
        return is_allowed and len(staying - tally.steady) <= (0 if self.has("force-hears-all-who-stay") else 1)

    def forcing(self) -> "Rule":
        return replace(self, may_force=True)
