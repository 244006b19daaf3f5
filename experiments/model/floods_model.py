#!/usr/bin/env python3
"""Rule 8 of the roster, as a program: does a restatement make room for a flood that its author was spared?

A thief fills the archives with one flood and a gateway with another. The recovery key restates on the archives' roster,
and the gateway takes that. The thief then begins again, on any past. Rooms and records are small, so that histories
pass them. Who belongs does not go by weight, so roster_model.py still says that.
turnover_model.py has the other terms of the weight.

Usage: floods_model.py check|omit [HISTORIES]
"""

import random
import sys
from collections import Counter
from dataclasses import dataclass

ROOM, TURNOVER_ROOM, RECORD = 4_000, 3_500, 100
# These are dearer than the product's, so that a few dozen records feel them.
PAIR, APPOINTMENT, REPEAT, JOINED = 4, 16, 2, 16
MISTAKES = [
    "one sum",  # All records are weighed together. The product did this.
    "two sums",  # What restatements have seen is weighed by itself, and added.
    "a fixed room",  # Each restatement after the first adds none.
    "closed records are free to see",  # Nothing is paid for the closed appointments that a record is checked against.
    "closed by arrival",  # A restatement closes all that came before it, seen or not.
]


@dataclass(frozen=True, eq=False)
class Record:
    kind: str  # routine | appoint | remove | other | restate
    parents: tuple["Record", ...]
    past: frozenset["Record"]
    admin: int


def sign(kind: str, parents: list[Record], admin: int = 0) -> Record:
    return Record(kind, tuple(parents), frozenset(parents).union(*(it.past for it in parents)), admin)


def repeats(records: list[Record]) -> int:
    removals = Counter(it.admin for it in records if it.kind == "remove")
    return removals.total() - len(removals)


def together(records: list[Record]) -> int:
    """What these weigh, if no other record counts."""
    count, among, kinds = len(records), set(records), Counter(it.kind for it in records)
    pairs = count * (count - 1) // 2 - sum(len(it.past & among) for it in records)
    turnover = RECORD * (kinds["routine"] + kinds["remove"])
    checks = count * (APPOINTMENT * kinds["appoint"] + REPEAT * repeats(records))
    return RECORD * count - min(turnover, TURNOVER_ROOM) + min(PAIR * pairs, count * (count - 1) // 2) + checks


def for_seeing(record: Record, closed: set[Record]) -> int:
    seen = list(record.past & closed)
    admins = {it.admin for it in record.past if it.kind == "appoint"}
    checks = APPOINTMENT * sum(it.kind == "appoint" for it in seen)
    checks += REPEAT * repeats([it for it in seen if it.admin in admins])
    deepest = max(record.parents, key=lambda it: (len(it.past), id(it)))
    return checks + min(JOINED * len(set(seen) - deepest.past - {deepest}), len(seen))


def weight(order: list[Record], mistake: str) -> int:
    restatements = [it for it in order if it.kind == "restate"]
    if mistake == "one sum" or not restatements:
        return together(order)
    closed = set(restatements).union(*(it.past for it in restatements))
    if mistake == "closed by arrival":
        closed = set(order[: order.index(restatements[-1]) + 1])
    rest = [it for it in order if it not in closed]
    seeing = 0 if mistake == "closed records are free to see" else sum(for_seeing(it, closed) for it in rest)
    return together(rest) + seeing + (together(list(closed)) if mistake == "two sums" else 0)


def room(order: list[Record], mistake: str) -> int:
    count = sum(it.kind == "restate" for it in order)
    return ROOM * (1 + 2 * (min(count, 1) if mistake == "a fixed room" else count))


def flooded(start: list[Record], dice: random.Random, mistake: str) -> list[Record]:
    """Each flood has a shape of its own."""
    order, kinds = list(start), dice.choices(["routine", "appoint", "remove", "other"], k=dice.randrange(1, 4))
    width, last = dice.choice([0, 0.1, 1]), dice.choice([start[-1], dice.choice(start)])
    while weight(order, mistake) <= room(order, mistake):
        parents = [last] if dice.random() >= width else list(dict.fromkeys(dice.choices(order, k=2)))
        last = sign(dice.choice(kinds), parents, dice.randrange(4))
        order.append(last)
    return order


def shuffled(records: list[Record], dice: random.Random) -> list[Record]:
    late: dict[Record, float] = {}
    for record in records:
        late[record] = max((late[it] for it in record.parents), default=0) + dice.random()
    return sorted(records, key=late.__getitem__)


def fault(seed: int, mistake: str) -> str | None:
    dice, order = random.Random(seed), [sign("other", [])]
    if dice.random() < 0.3:
        order.append(sign("restate", order))
    for _ in range(2):
        archives, gateway = flooded(order, dice, mistake), flooded(order, dice, mistake)
        order = list(dict.fromkeys([*gateway, *archives, sign("restate", archives)]))
        if weight(order, mistake) > room(order, mistake):
            return "the gateway is still full"
        other = shuffled(order, dice)
        if weight(other, mistake) != weight(order, mistake):
            return "the same records fill the archives and leave a gateway room"
        sums = [weight(other[:count], mistake) for count in range(len(other) + 1)]
        if any(it.kind != "restate" and sums[at + 1] < sums[at] for at, it in enumerate(other)):
            return "a thief's record makes room"
        if weight(order, mistake) > together(order) + len(order) ** 2 // 2:
            return "an upgrade fills a roster"
    order = flooded(order, dice, mistake)
    closed = frozenset().union(*(it.past | {it} for it in order if it.kind == "restate"))
    checks = sum(seen.kind == "appoint" for it in order[:-1] if it not in closed for seen in it.past)
    return "records take longer to check than they weigh" if APPOINTMENT * checks > room(order, mistake) else None


if __name__ == "__main__":
    seeds, is_right = range(int(sys.argv[2]) if len(sys.argv) > 2 else 100), True
    for mistake in MISTAKES if sys.argv[1] == "omit" else [""]:
        found = next(filter(None, (fault(seed, mistake) for seed in seeds)), None)
        print(f"{mistake or 'the design'}: {found or 'nothing found'}")
        is_right &= bool(found) == bool(mistake)
    sys.exit(not is_right)
