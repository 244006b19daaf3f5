#!/usr/bin/env python3
"""Rule 8 of the roster, as a program: what records weigh, and the short forms that gateways are sent.

Every machine holds every record whole, so roster_model.py still says who belongs. This adds what that leaves out:
ids that a thief chooses, names, lengths and signatures. A thief signs on any past, and a hostile archive changes short
forms. Each machine takes records in an order of its own. The rooms are small, so that histories pass them.

Usage: turnover_model.py check|omit [HISTORIES]
"""

import random
import sys
from collections import Counter
from dataclasses import dataclass, replace
from itertools import combinations

TURNOVER_ROOM, ROUTINE, MEMBERS = 6_000, 1024, 6
MISTAKES = [
    "discount by arrival",  # The first machines to come get it, unless they have an address. The product did this.
    "seats count as they arrive",  # An admission is weighed against every grant that came before it. So did this.
    "each past by itself",  # The lesser of a past's two sizes, and not the lesser of the two sums.
    "credit for a removal",  # A removal gives back what its machine weighed.
    "initials among all known",  # A short form is read against the receiver's roster, and not the base.
    "short forms unchecked",  # The sender does not try whether its short form gives the record.
    "no signature",  # A short form is believed.
]


@dataclass(frozen=True)
class Record:
    kind: str  # admit | remove | restate | other
    author: int
    past: frozenset["Record"]
    machine: int  # Its initials are all but its last digit.
    name: str
    length: int
    has_address: bool
    is_marked: bool  # It says something for which a short form has no place.
    signature: int = 0

    def signed(self) -> "Record":
        return replace(self, signature=hash(replace(self, signature=0)))


def weight(order: list[Record], mistake: str = "") -> int:
    own = turnover = pairs = discount = each = 0
    machines: list[Record] = []
    for at, record in enumerate(order):
        earlier = [it for it in order[:at] if it.machine == record.machine]
        pairs, each = pairs + at - len(record.past), each + min(4 * (at - len(record.past)), at // 8)
        if record.kind in ("admit", "remove") and record.length <= ROUTINE:
            turnover += record.length + 256
        else:
            own += 2 * record.length + 256
        if record.kind == "remove":
            own += sum(it.kind == "remove" for it in earlier) // 2 - 900 * (mistake == "credit for a removal")
        if record.kind == "admit":
            seats = [it for it in earlier if it in record.past or mistake == "seats count as they arrive"]
            own += 200 + 2 * (sum(it.kind == "admit" for it in earlier) + sum(it.kind == "restate" for it in seats))
            if not any(it.kind == "admit" and it in record.past for it in earlier):
                own += 400 + 2 * sum(it.name == record.name for it in machines)
                discount += 440 * (len(machines) < MEMBERS and not record.has_address)
                machines.append(record)
    if mistake != "discount by arrival":
        discount = 440 * min(MEMBERS, sum(not it.has_address for it in machines))
    count, removals = len(order), Counter(it.machine for it in order if it.kind == "remove")
    pasts = each if mistake == "each past by itself" else min(4 * pairs, count * max(count - 8, 0) // 16)
    checks = count * ((removals.total() - len(removals)) // 8)
    further = 1000 * max(len(machines) - MEMBERS, 0)
    return own + further - discount + max(turnover - TURNOVER_ROOM, 0) + pasts + checks


def earlier_weight(order: list[Record]) -> int:
    """The least that earlier releases gave: today's for the machines, and their own for the records."""
    removals = sum(it.kind == "remove" for it in order)
    changed = sum(2 * it.length + 256 + at // 8 + removals // 8 for at, it in enumerate(order))
    bare = [replace(it, length=ROUTINE + 1) for it in order]
    count, pairs = len(order), sum(at - len(it.past) for at, it in enumerate(order))
    repeated = removals - len({it.machine for it in order if it.kind == "remove"})
    now = count * (2 * ROUTINE + 258 + repeated // 8) + min(4 * pairs, count * max(count - 8, 0) // 16)
    return weight(bare) - now + changed


def only_machine(initials: int, known: frozenset[Record]) -> int | None:
    alike = {it.machine for it in known if it.kind == "admit" and it.machine // 10 == initials}
    return alike.pop() if len(alike) == 1 else None


def lengthen(short: Record, known: frozenset[Record]) -> Record | None:
    machine = only_machine(short.machine, known)
    return None if machine is None else replace(short, machine=machine)


def send(record: Record, base: frozenset[Record], held: frozenset[Record], lie: bool, mistake: str) -> Record | None:
    """What a gateway that has declared `base`, and holds more by now, takes for a removal."""
    short = replace(record, machine=record.machine // 10, is_marked=False)
    is_whole = lengthen(short, base) is None if mistake == "short forms unchecked" else lengthen(short, base) != record
    if is_whole:
        return record
    short = replace(short, machine=short.machine ^ 1) if lie else short
    taken = lengthen(short, held if mistake == "initials among all known" else base)
    return taken if taken and (taken == taken.signed() or mistake == "no signature") else None


def history(dice: random.Random) -> list[Record]:
    records: list[Record] = []
    for _ in range(dice.randrange(8, 40)):
        parents = dice.sample(records, min(len(records), 2)) if dice.random() < 0.4 else records[-1:]
        past = frozenset(parents).union(*(it.past for it in parents))
        known = sorted({it.machine for it in past if it.kind == "admit"})
        kind = dice.choice(["admit", "admit", "remove", "remove", "restate", "other"]) if known else "admit"
        machine = dice.choice(known) if kind != "admit" else 10 * dice.randrange(8) + dice.randrange(2)
        length, marks = dice.choice([230, 400, ROUTINE, ROUTINE + 1]), [dice.random() < 0.3 for _ in range(2)]
        records.append(Record(kind, len(records), past, machine, dice.choice("xyz"), length, *marks).signed())
    return records


def arrival(records: list[Record], dice: random.Random) -> list[Record]:
    order: list[Record] = []
    while ready := [it for it in records if it not in order and it.past <= set(order)]:
        order.append(dice.choice(ready))
    return order


def fault(seed: int, mistake: str) -> str | None:
    dice = random.Random(seed)
    records = history(dice)
    orders = [records, arrival(records, dice), arrival(records, dice)]
    if any(weight(one, mistake) != weight(other, mistake) for one, other in combinations(orders, 2)):
        return "a thief can fill the archives with records that leave a gateway room"
    for order in orders:
        sums = [weight(order[:count], mistake) for count in range(len(order) + 1)]
        if sums != sorted(sums):
            return "a gateway that has more than a full archive has room"
        if sums[-1] > earlier_weight(order):
            return "an upgrade fills a roster"
    for at, record in enumerate(records):
        base, held = frozenset(records[: dice.randrange(at + 1)]), frozenset(records) - {record}
        if record.kind == "remove" and send(record, base, held, False, mistake) != record:
            return "an honest archive cannot give a gateway a removal"
        if record.kind == "remove" and send(record, base, held, True, mistake) not in (record, None):
            return "a gateway takes what nobody signed"
    return None


if __name__ == "__main__":
    seeds, is_right = range(int(sys.argv[2]) if len(sys.argv) > 2 else 300), True
    for mistake in MISTAKES if sys.argv[1] == "omit" else [""]:
        found = next(filter(None, (fault(seed, mistake) for seed in seeds)), None)
        print(f"{mistake or 'the design'}: {found or 'nothing found'}")
        is_right &= bool(found) == bool(mistake)
    sys.exit(not is_right)
