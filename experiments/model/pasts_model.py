#!/usr/bin/env python3
"""How many bytes would the pasts of two floods take, in three ways of storing them?

A flood is layers of records, each of which has seen the whole layer before. Neither flood has seen the other.
Only the pasts' own bytes are counted, and no allocator's.
The product stored bits, until pasts shared them; the other two were not built.

Usage: pasts_model.py
"""

from itertools import chain

Record = tuple[str, int]


def sizes(order: list[Record], width: int) -> tuple[int, int, int]:
    """Bits or single gaps; the least of those and ranges; and what each record saw beyond its greatest parent."""
    seen: dict[Record, int] = {}  # Each record with its past, as bits in order of arrival.
    bits = ranges = beyond = 0
    for at, (flood, number) in enumerate(order):
        layer = number - number % width
        parents = [seen[flood, it] for it in range(max(layer - width, 0), layer)]
        past = 0
        for parent in parents:
            past |= parent
        seen[flood, number] = past | 1 << at
        gaps = past ^ ((1 << past.bit_length()) - 1)
        today = min(4 * gaps.bit_count(), (past.bit_length() - (gaps & -gaps).bit_length()) // 8)
        bits += today
        ranges += min(today, 8 * (gaps & ~(gaps << 1)).bit_count())
        beyond += 4 * (past.bit_count() - max((it.bit_count() for it in parents), default=0))
    return bits, ranges, beyond


def flood(name: str, start: int, end: int) -> list[Record]:
    return [(name, number) for number in range(start, end)]


def by_turns(count: int) -> list[Record]:
    return list(chain.from_iterable(zip(flood("a", 0, count), flood("b", 0, count), strict=True)))


if __name__ == "__main__":
    for title, order, width in [
        ("one chain after the other", flood("a", 0, 15_387) + flood("b", 0, 15_387), 1),
        ("4,000 of each by turns, and the rest of one", by_turns(4_000) + flood("b", 4_000, 15_387), 1),
        ("both by turns", by_turns(15_387), 1),
        ("both by turns, in layers of four", by_turns(12_000), 4),
    ]:
        print(title, *(f"{size / 1e6:.1f} MB" for size in sizes(order, width)), sep=" | ")
