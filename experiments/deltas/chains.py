"""What each way of chaining deltas costs over a year of minutes. See journal/deltas.md.

A model, and no measurement. A delta that spans k readings has a fixed part, for the blocks that every commit touches,
and k packed readings. Each sending has a fixed cost besides.
"""

from collections.abc import Callable

MINUTES = 525_600
SENDING_BYTES, FIXED_BYTES, BASE_BYTES = 750, 400, 865_000
ID_AND_EXTENT_BYTES = 38

# Given the version's number and the sizes of the chain, how many of those it rests on.
Rule = Callable[[int, list[int]], int]


def skip(radix: int) -> Rule:
    def digits(number: int) -> int:
        return number % radix + digits(number // radix) if number else 0

    return lambda number, _: digits(number)


def tiered(fan_in: int) -> Rule:
    def rule(_: int, sizes: list[int]) -> int:
        total, largest, kept = 0, 1, len(sizes)
        for index in reversed(range(len(sizes))):
            total, largest = total + sizes[index], max(largest, sizes[index])
            if total >= fan_in * largest:
                kept = index
        return kept

    return rule


def play(name: str, rule: Rule, reading_bytes: int, bytes_a_base: int = 0) -> None:
    sizes, numbers, costs, deepest = [BASE_BYTES], [0], [], 0
    for number in range(1, MINUTES + 1):
        kept = rule(number, sizes)
        del sizes[kept:], numbers[kept:]
        fixed, since = (FIXED_BYTES, numbers[-1]) if kept else (BASE_BYTES, 0)
        sizes.append(fixed + (number - since) * reading_bytes)
        numbers.append(number)
        costs.append(sizes[-1] + SENDING_BYTES + kept * bytes_a_base)
        deepest = max(deepest, len(sizes))
    costs.sort()
    figures = sum(costs) // MINUTES, costs[MINUTES * 99 // 100], costs[-1], deepest, sum(sizes)
    print(f"| {name} | " + " | ".join(f"{figure:,}" for figure in figures) + " |")


for packed in (9, 60):
    print(f"{packed} bytes a reading: mean, p99 and worst cost; most objects in a read; bytes of the last read")
    play("Always whole", lambda *_: 0, packed)
    play("Each on the last", lambda _, sizes: len(sizes), packed)
    play("Each on the first", lambda *_: 1, packed)
    play("Whole every 64th time", lambda _, sizes: len(sizes) % 64, packed)
    play("Skip-deltas, base 2", skip(2), packed)
    play("Skip-deltas, base 16", skip(16), packed)
    play("An extent map, merged by size", tiered(8), packed, ID_AND_EXTENT_BYTES)
    for fan in (4, 8, 16):
        play(f"Merged by size, {fan} to 1", tiered(fan), packed)
