"""PACKING.md, "Pictures"."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import accumulate
from operator import add, mul
from typing import Any

from .conventions import Fields, require

_AT_EDGE = [16, 22, 21, 19, 16, 13, 9, 4]
_FIRST_WEIGHTS = [4096, 4096, 2048, 2048, 1024, 512, 4096, 2048]
_ZIGZAG = sorted(((v, u) for v in range(8) for u in range(8)), key=lambda at: (sum(at), at[1 - sum(at) % 2]))
# Errors are kept at `10 * (v + 1) + u`, so that all which lie outside a tile are 0.
_ROW = 10

Code = dict[int, str]


def _log(number: int) -> int:
    return number.bit_length() - 1


def _within(number: int, least: int, most: int) -> int:
    return max(least, min(number, most))


def _binary(number: int, count: int) -> str:
    return format(number % 2**count + 2**count, "b")[1:]


def code(fields: Fields) -> Code:
    words: Code = {}
    word = 0
    for length, count in enumerate(fields.take(16), 1):
        for symbol in fields.take(count):
            require(word < 2**length and symbol not in words, "bad-packing")
            words[symbol], word = _binary(word, length), word + 1
        word *= 2
    return words


@dataclass
class Component:
    steps: bytes
    first_code: Code
    other_code: Code
    latest: int


@dataclass
class _Tile:
    last: int = 0
    errors: list[int] = field(default_factory=lambda: [0] * 112)
    bottom: list[int] = field(default_factory=lambda: [0] * 8)
    right: list[int] = field(default_factory=lambda: [0] * 8)


class _Tally:
    def __init__(self, weights: list[int]) -> None:
        self._weights = weights
        self._renew()

    def learn(self, symbol: int) -> None:
        self._weights[symbol] += 32
        self._left -= 1
        if not self._left:
            self._renew()

    def _renew(self) -> None:
        *before, total = accumulate(self._weights, initial=0)
        self.starts = [i + 32752 * weight // total for i, weight in enumerate(before)]
        self._left = total // 512 + 1
        if total >= 65536:
            self._weights = [weight // 2 for weight in self._weights]


class Model:
    """What one block learns."""

    def __init__(self) -> None:
        self.values = 0
        self._tallies: dict[tuple[object, ...], _Tally] = {}
        self._weights = [[_FIRST_WEIGHTS] * 64 for _ in range(2)]
        self._trust = [[2048] * 64 for _ in range(2)]

    def padding(self, stream: Any, count: int) -> str:
        kind = self._take(stream, ("padding",), lambda: [32] * 3 + [0] * 13)
        return _binary(-1 if kind == 0 else 0 if kind == 1 else stream.bits(count), count)

    def tile(self, stream: Any, plane: int, steps: bytes, neighbours: list[_Tile | None]) -> tuple[_Tile, list[int]]:
        above, left, before = neighbours
        beside = left or _Tile()
        over, earlier = above or beside, (before or _Tile()).errors
        near = list(map(add, over.errors, beside.errors))
        tile = _Tile(self._last(stream, plane, over.last + beside.last))
        self.values += tile.last + 1
        own, values, top, side, lately = tile.errors, [0] * (tile.last + 1), [0] * 8, [0] * 8, 0
        for k in reversed(range(tile.last + 1)):
            (v, u), step = _ZIGZAG[k], steps[k]
            gaps = [left.right[v] - side[v]] if left and u == 0 else []
            gaps += [above.bottom[u] - top[u]] if above and v == 0 else []
            gaps = [_within(gap // step, -32767, 32767) for gap in gaps] or [0]
            base = gaps[0] if k == 0 else 0
            mismatch = gaps[-1] - base
            guess = base + (self._trust[plane][k] * mismatch >> 12)

            at = _ROW * (v + 1) + u
            clues = [own[at + 1] + own[at + _ROW], own[at + 2] + own[at + _ROW + 1] + own[at + 2 * _ROW], 2 * lately]
            clues += [near[at], (near[at - _ROW] + near[at - 1] + near[at + 1] + near[at + _ROW]) // 2]
            clues += [earlier[at], 16, min(abs(mismatch), 2047)]
            weights, is_last = self._weights[plane][k], k == tile.last and k > 0
            size = sum(map(mul, weights, clues)) >> 11
            value = values[k] = self._value(stream, guess, size, is_last)

            miss, scale = 16 * value - guess, _log(size // 16 + 8)
            own[at] = min(abs(miss), 2047)
            lately += own[at] - lately >> 2
            if not is_last:
                surprise, shift = own[at] - size // 16, scale + _log(sum(clues) + 64) - 9
                changes = [surprise * clue >> shift for clue in clues]
                self._weights[plane][k] = [_within(w, 0, 32767) for w in map(add, weights, changes)]
            if mismatch:
                pull = 32 * _within(miss, -2 << scale, 2 << scale) >> scale
                pull *= _within(mismatch, -4 << scale, 4 << scale)
                self._trust[plane][k] = _within(self._trust[plane][k] + (pull >> scale), 0, 4096)
            down, across = _AT_EDGE[v] * step * value, _AT_EDGE[u] * step * value
            top[u], side[v] = top[u] + down, side[v] + across
            tile.bottom[u] += -down if v % 2 else down
            tile.right[v] += -across if u % 2 else across
        return tile, values

    def _last(self, stream: Any, plane: int, near: int) -> int:
        key = ("fours", plane, min(near, 8 + near // 8))
        fours = self._take(stream, key, lambda: [128 // (2 + (i - near // 8) ** 2) + 1 for i in range(16)])
        rest = self._take(stream, ("rest", plane, 8 + fours if fours else min(near, 8)), lambda: [32] * 4 + [0] * 12)
        require(rest < 4, "bad-packing")
        return 4 * fours + rest

    def _value(self, stream: Any, guess: int, size: int, is_last: bool) -> int:
        nearest, shift = guess + 8 >> 4, max(_log(size) - 8, 0)
        lean, scaled = guess - 16 * nearest, (size >> shift) + 16
        kind = "wide" if shift else ("last", nearest == 0) if is_last else ("other", abs(lean) >= 4)

        def falling() -> list[int]:
            weights = accumulate(range(1, 16), lambda w, i: w * scaled // (scaled + 360) if i % 2 else w, initial=256)
            return [weight + 1 for weight in weights]

        high = self._take(stream, (kind, _log(scaled), scaled >> _log(scaled) - 2), falling)
        if high == 15:
            count = stream.bits(4)
            high = 14 + 2**count + stream.bits(count)
        folded = (high << shift) + stream.bits(shift)
        error = (folded + 1) // 2 if folded % 2 else -folded // 2
        value: int = nearest - error if lean < 0 else nearest + error
        require(abs(value) < 2048, "bad-packing")
        return value

    def _take(self, stream: Any, key: tuple[object, ...], first: Callable[[], list[int]]) -> int:
        if key not in self._tallies:
            self._tallies[key] = _Tally(first())
        return int(stream.symbol(self._tallies[key]))


@dataclass
class Run:
    lead: int
    components: list[Component]
    slots: list[tuple[int, int, int]]
    slot: int
    interval: int
    since: int
    marker: int

    def __post_init__(self) -> None:
        self._bits = format(self.lead, "b")[1:]
        self._past: deque[_Tile] = deque(maxlen=8191)

    def next_tile(self, model: Model, stream: Any) -> bytes:
        """The whole bytes that it adds."""
        restart = b""
        if self.interval and self.since == self.interval:
            self._bits += model.padding(stream, -len(self._bits) % 8)
            restart = self._whole_bytes() + bytes([0xFF, 0xD0 + self.marker])
            self.since, self.marker = 0, (self.marker + 1) % 8
            for component in self.components:
                component.latest = 0
        number, above, left = self.slots[self.slot]
        component = self.components[number]
        neighbours = [self._past[-back] if back <= len(self._past) else None for back in (above, left, 1)]
        tile, values = model.tile(stream, min(number, 1), component.steps, neighbours)
        self._past.append(tile)
        self._write(component, values)
        self.slot, self.since, component.latest = (self.slot + 1) % len(self.slots), self.since + 1, values[0]
        return restart + self._whole_bytes()

    def _write(self, component: Component, values: list[int]) -> None:
        self._put(component.first_code, 0, values[0] - component.latest)
        zeros = 0
        for value in values[1:]:
            if value == 0 and zeros < 15:
                zeros += 1
            else:
                self._put(component.other_code, zeros, value)
                zeros = 0
        require(zeros == 0, "bad-packing")
        if len(values) < 64:
            self._put(component.other_code, 0, 0)

    def _put(self, words: Code, zeros: int, value: int) -> None:
        size = abs(value).bit_length()
        require(16 * zeros + size in words, "bad-packing")
        self._bits += words[16 * zeros + size] + _binary(value - (value < 0), size)

    def _whole_bytes(self) -> bytes:
        count = len(self._bits) // 8
        whole, self._bits = self._bits[: 8 * count], self._bits[8 * count :]
        return int("0" + whole, 2).to_bytes(count, "big").replace(b"\xff", b"\xff\0")
