"""PACKING.md."""

from bisect import bisect_right
from fractions import Fraction
from itertools import accumulate, cycle, islice
from types import SimpleNamespace

import zstandard

from . import pictures
from .conventions import Fields, Refused

BLOCK_BYTES = 131072

_BOUND = 2**60
_ERROR_WEIGHTS = [1, 2, 4, 8, 16, 30, 54, 80, 72, 28, 6, 2, 1, 1, 2]
_ZERO_WEIGHTS = [4, 60, 200, 400, 1500, 12000]
# Each has its code, its top bits, and the count and the bits of its differences.
_SHAPES = [
    [(1, 0, 4, 8), (2, 0, 2, 16), (3, 0, 1, 32), (0, 0, 0, 1)],
    [(3, 2, 7, 4), (3, 1, 6, 5), (3, 0, 5, 6), (1, 0, 4, 8), (2, 3, 3, 10), (2, 2, 2, 15), (2, 1, 1, 30), (0, 0, 0, 1)],
]


def _require(condition):
    if not condition:
        raise Refused("bad-packing")


def unpack(read, length, size):
    """Yields each block's plaintext. `read(start, end)` gives part of the payload, which has `length` bytes."""
    index_at = length - 8 * ((size - 1) // BLOCK_BYTES)
    _require(size > 0 and index_at >= 0)
    index, start = Fields(read(index_at, length)), 0
    for offset in range(0, size, BLOCK_BYTES):
        wanted = min(size - offset, BLOCK_BYTES)
        end = index.uint(64) if offset + wanted < size else index_at
        _require(start < end <= min(index_at, start + wanted))
        yield _block(read(start, end), wanted)
        start = end


def _block(packed, length):
    if len(packed) == length:
        return packed
    _require(1 <= packed[0] <= 5)
    try:
        block = (_bare_frame, _columns, _records, _steim, _pictures)[packed[0] - 1](packed[1:], length)
    except Refused:
        raise Refused("bad-packing") from None
    _require(len(block) == length)
    return block


def _bare_frame(frame, most):
    frame = b"\x28\xb5\x2f\xfd" + frame
    try:
        # The first finds a bomb before it goes off, and the second a frame that is too short or too long.
        _require(len(zstandard.ZstdDecompressor().stream_reader(frame).read(most + 1)) <= most)
        decompressor = zstandard.ZstdDecompressor().decompressobj()
        data = decompressor.decompress(frame)
    except zstandard.ZstdError:
        raise Refused("bad-packing") from None
    _require(decompressor.eof and not decompressor.unused_data)
    return data


def _description(fields):
    size, is_framed = divmod(fields.varint(), 2)
    table = fields.take(size)
    return _Table(_bare_frame(table, BLOCK_BYTES) if is_framed else table)


def _records(packed, length):
    fields = Fields(packed)
    lead, tail, groups, columns = _description(fields).records(length)
    stream, values, block = _Stream(fields.rest()), _Values(len(columns)), bytearray(lead)
    steps = _errors(stream)
    lists = [list(accumulate(islice(steps, column.listed))) for column in columns]
    order = (c for times, members in cycle(groups) for _ in range(times) for c in members)
    while len(block) + len(tail) < length:
        c = next(order)
        code = columns[c].code
        kind, bits = code >> 3, 8 * (code % 4 + 1)
        number = values.take(stream, c, columns[c]) if kind else stream.bits(bits)
        if kind and lists[c]:
            _require(0 <= number < len(lists[c]))
            number = lists[c][number]
        number, sign = number % 2**bits, 2**bits // 2
        if kind >= 2 and number >= sign:
            number ^= sign - 1
        if kind == 3:
            number ^= sign // 4 * 3
        block += number.to_bytes(bits // 8, "big" if code & 4 else "little")
    return bytes(block + tail)


def _errors(stream):
    column = SimpleNamespace(knee=0, period=0, shift=0, start=0, bias=0, terms=[(1, -1)], length=128, exact=0, zeros=0)
    values = _Values(1)
    while True:
        yield values.take(stream, 0, column)


def _steim(packed, length):
    fields = _Table(packed)
    lead, header, frames, shapes, records, count, remainder, weights = fields.steim(length)
    stream, differences = _Stream(fields.rest()), []
    for error in islice(_errors(stream), count):
        total = sum(w * d for w, d in zip(weights, differences[-24:])) if len(differences) >= 24 else 0
        differences.append(_wrapped((total + 2048 >> 12) + error, 32))
    block, odds, at = bytearray(remainder.take(lead)), _Odds([1000] + [1] * 15, 24), 0
    for _ in range(records):
        block += remainder.take(header)
        for frame in range(frames):
            words, codes = bytearray(remainder.take(0 if frame else 8)), 0
            while len(words) < 60:
                coming, symbol = differences[at : at + 7], stream.symbol(odds)
                _require(symbol <= len(shapes))
                fitting = (s for s in shapes if s[2] <= len(coming) and all(d == _wrapped(d, s[3]) for d in coming[: s[2]]))
                code, top, held, bits = shapes[symbol - 1] if symbol else next(fitting)
                _require(held <= len(coming))
                word = sum(d % 2**bits << bits * i for i, d in enumerate(reversed(coming[:held])))
                words += (top << 30 | word).to_bytes(4, "big")
                codes, at = codes << 2 | code, at + held
            block += codes.to_bytes(4, "big") + words
    return bytes(block + remainder.rest())


def _pictures(packed: bytes, length: int) -> bytes:
    fields = _Table(packed)
    description, block, model = _description(fields), bytearray(), pictures.Model()
    for _ in range(description._number(1)):
        block += description.counted()
        run, tiles = description.run()
        for done in range(0, tiles, 1024):
            stream = _Stream(fields.counted())
            for _ in range(min(tiles - done, 1024)):
                block += run.next_tile(model, stream)
                _require(len(block) <= length and model.values <= 8 * length)
    fields.end()
    return bytes(block + description.rest())


def _columns(packed, length):
    fields = Fields(packed)
    columns = _description(fields).columns()
    stream, text, at = _Stream(fields.rest()), bytearray(), 0
    values = _Values(len(columns))
    while len(text) < length:
        at, literal = columns[at].links.choose(stream, 0)
        column = columns[at]
        value = values.take(stream, at, column)
        form = column.forms.choose(stream, values.inputs[2 * at] == 0)
        text += literal + _write(stream, form, Fraction(value, column.divisor))
    return bytes(text[:length])


class _Table(Fields):
    def columns(self):
        count = self._number(1, 1024)
        columns = [self._appearance(c, count) for c in range(count)]
        for c, column in enumerate(columns):
            self._behaviour(column, c, count)
        self.end()
        return columns

    def records(self, length):
        lead, tail = (self.take(self._number(0, length)) for _ in range(2))
        groups, columns = [], []
        for _ in range(self._number(1, 2)):
            times, count = self._number(1, BLOCK_BYTES), self._number(1, 1024)
            groups.append((times, range(len(columns), len(columns) + count)))
            columns += [SimpleNamespace(code=self._number(0, 31), knee=0) for _ in range(count)]
        for column in columns:
            column.listed = self._number(0, length)
        for c, column in enumerate(columns):
            column.period = self._number()
            self._behaviour(column, c, len(columns))
        self.end()
        _require(sum(column.listed for column in columns) <= length)
        return lead, tail, groups, columns

    def steim(self, length):
        lead, header, frames = self._number(0, length), self._number(0, length), self._number(1, length)
        shapes, records = _SHAPES[self._number(0, 1)], self._number(1, (length - lead) // (header + 64 * frames))
        count, packed = self._number(0, 2 * length), self.take(self._number(1, length))
        left = length - records * (64 * frames - 8)
        _require(len(packed) == left or len(packed) < left and packed[0] < 4)
        weights = [self._signed(2**31) for _ in range(24)]
        return lead, header, frames, shapes, records, count, Fields(_block(packed, left)), weights

    def counted(self) -> bytes:
        return self.take(self._number())

    def run(self) -> tuple[pictures.Run, int]:
        lead, tiles, components = self._number(1, 255), self._number(1, 4 * BLOCK_BYTES), []
        for _ in range(self._number(1, 4)):
            steps = self.take(64)
            _require(0 not in steps)
            components.append(pictures.Component(steps, pictures.code(self), pictures.code(self), self._signed(2048)))
        count = self._number(1, 10)
        slots = [(self._number(0, len(components) - 1), self._number(1, 8191), self._number(1, 8191)) for _ in range(count)]
        slot, interval = self._number(0, count - 1), self._number(0, 2**20)
        return pictures.Run(lead, components, slots, slot, interval, self._number(0, interval), self._number(0, 7)), tiles

    def _appearance(self, c, count):
        links = [(self._relative(c, count), self.take(self._number())) for _ in range(self._number(1))]
        forms = [self._form() for _ in range(self._number(1))]
        steps = {"divisor": self._number(1), "knee": self._number(), "period": self._number()}
        return SimpleNamespace(links=_Choice(links), forms=_Choice(forms), **steps)

    def _form(self):
        flags = self._number(0, 31)
        _require(flags & 3 != 3)
        bounds = {"least_whole": 20, "least_places": 20, "width": 63, "places": 20, "digits": 18, "slack": 63}
        return SimpleNamespace(
            sign=["", "+", "-"][flags & 3],
            point="," if flags & 4 else ".",
            is_single=flags & 8,
            **{name: self._number(0, most) for name, most in bounds.items()},
            nudge=self._signed(128) if flags & 16 else None,
        )

    def _behaviour(self, column, c, count):
        error_bits, column.shift = self._number(0, 63), self._number(0, 40)
        column.length, column.exact, column.zeros = 16 * error_bits, error_bits == 0, 4096 * (error_bits == 0)
        column.start, column.bias = self._signed(), self._signed()
        column.terms = [(self._relative(2 * c, 2 * count), self._signed()) for _ in range(self._number(0, 8))]

    def _number(self, least=0, most=_BOUND - 1):
        number = self.varint()
        _require(least <= number <= most)
        return number

    def _signed(self, bound=_BOUND):
        half, is_negative = divmod(self._number(0, 2 * bound - 2), 2)
        return -half - 1 if is_negative else half

    def _relative(self, origin, count):
        number = origin + self._signed()
        _require(0 <= number < count)
        return number


class _Odds:
    def __init__(self, weights, seen):
        self.seen = seen
        self.starts = [i + 32752 * sum(weights[:i]) // sum(weights) for i in range(16)]

    def learn(self, symbol):
        self.seen = min(self.seen + 1, 160)
        rate = 65535 // self.seen
        self.starts = [s + ((i + 32752 * (i > symbol) - s) * rate >> 16) for i, s in enumerate(self.starts)]


class _Stream:
    def __init__(self, data):
        _require(len(data) % 4 == 0)
        self._words = [int.from_bytes(data[at : at + 4], "little") for at in reversed(range(0, len(data), 4))]
        self._become(0)
        self._become(self._state)

    def bits(self, count):
        value = 0
        for shift in range(0, count, 24):
            rest, piece = divmod(self._state, 2 ** min(count - shift, 24))
            value |= piece << shift
            self._become(rest)
        return value

    def symbol(self, odds):
        rest, slot = divmod(self._state, 2**15)
        symbol = bisect_right(odds.starts, slot) - 1
        start, end = (odds.starts + [2**15])[symbol : symbol + 2]
        self._become((end - start) * rest + slot - start)
        odds.learn(symbol)
        return symbol

    def _become(self, state):
        self._state = state << 32 | self._words.pop() if state < 2**32 and self._words else state


class _Choice:
    def __init__(self, options):
        self._options, self._last = options, 0
        self._odds = [_Odds([256 // (i + 1) * (i < len(options)) for i in range(16)], 2) for _ in range(6)]

    def choose(self, stream, hint):
        if len(self._options) > 1:
            self._last = stream.symbol(self._odds[2 * min(self._last, 2) + hint])
            if self._last == 15:
                self._last += stream.bits(max(len(self._options) - 16, 0).bit_length())
            _require(self._last < len(self._options))
        return self._options[self._last]


class _Values:
    def __init__(self, count):
        self.inputs = [0] * (2 * count)
        self._odds = [[_Odds([zero, *_error_weights(size)], 24) for size in range(8)] for zero in _ZERO_WEIGHTS]

    def take(self, stream, c, column):
        rank, dropped = _rank(self._guess(c, column), column.knee)
        half = max((column.length - 53 * dropped) >> 3, 2)
        z = column.exact + bisect_right([512, 2048, 3584, 4032], column.zeros)
        symbol = stream.symbol(self._odds[z][min(half - 2, 6 + half % 2)])
        n = 0 if symbol == 0 else stream.bits(6) if symbol == 15 else min(max(symbol - 8 + half // 2, 0), 63)
        error, is_negative = divmod(2**n + stream.bits(n), 2)
        value = _ranked(rank - error if is_negative else rank + error, column.knee)

        column.exact = n == 0
        column.zeros += (4096 * column.exact - column.zeros) >> 3
        if n > 0:
            column.length += (16 * n + 53 * dropped - column.length + 2) >> 2
        drift = value - column.start
        self.inputs[2 * c : 2 * c + 2] = drift - self.inputs[2 * c + 1], drift
        return value

    def _guess(self, c, column):
        total = _wrapped(column.bias + sum(weight * self.inputs[number] for number, weight in column.terms))
        guess = _wrapped(column.start + self.inputs[2 * c + 1] + (total >> column.shift))
        return 0 if abs(guess) >= _BOUND else guess % column.period if column.period else guess


def _error_weights(size):
    never = 7 - size // 2 if size < 6 else 0
    return [0] * never + _ERROR_WEIGHTS[never:]


def _wrapped(number, bits=64):
    return (number + 2**bits // 2) % 2**bits - 2**bits // 2


def _signed_like(magnitude, model):
    return -magnitude if model < 0 else magnitude


def _rank(value, knee):
    kept, dropped = abs(value), 0
    while knee and kept >= 10 * knee:
        kept, dropped = kept // 10, dropped + 1
    return _signed_like(kept + 9 * knee * dropped, value), dropped


def _ranked(rank, knee):
    dropped = max((abs(rank) - knee) // (9 * knee), 0) if knee else 0
    _require(dropped < 20)
    magnitude = (abs(rank) - 9 * knee * dropped) * 10**dropped
    _require(magnitude < _BOUND)
    return _signed_like(magnitude, rank)


def _nearest(fraction):
    return int(fraction + Fraction(1, 2))


def _float(fraction, bits):
    scale = next((2**e for e in range(73) if 2 ** (bits - 1) <= fraction * 2**e < 2**bits), None)
    _require(scale)
    return _nearest(fraction * scale), scale


def _round(fraction, places, digits):
    while places > 0 and fraction * 10**places >= 10**digits:
        places -= 1
    return _nearest(fraction * 10**places), places


def _in_full(fraction, nudge):
    mantissa, scale = _float(fraction, 53)
    double = Fraction(mantissa + nudge, scale)
    for digits in (15, 16, 17):
        y, places = _round(double, 22, digits)
        if abs(Fraction(y, 10**places) - double) < Fraction(1, 2 * scale):
            break
    return y, places


def _write(stream, form, number):
    magnitude = Fraction(*_float(abs(number), 24)) if form.is_single and number else abs(number)
    y, places = _round(magnitude, form.places, form.digits)
    signed = _signed_like(y, number) + _wrapped(stream.bits(form.slack), form.slack)
    _require(y < 2**63 and abs(signed) < 10**18)
    y = abs(signed)
    if form.nudge is not None:
        y, places = _in_full(Fraction(y, 10**places), form.nudge)
    whole, fraction = divmod(y, 10**places)
    whole = str(whole).lstrip("0").rjust(form.least_whole, "0")
    fraction = str(fraction).rjust(places, "0").rstrip("0").ljust(form.least_places, "0")
    digits = whole + form.point + fraction if fraction else whole or "0"
    return (("-" if signed < 0 else form.sign) + digits).rjust(form.width).encode()
