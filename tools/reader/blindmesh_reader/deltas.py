"""FORMAT.md, "Deltas"."""

import zlib
from collections.abc import Iterator
from typing import IO, NamedTuple

from .conventions import Fields, Refused, derive, require

MOST_BASES = 64


class Base(NamedTuple):
    id: bytes
    position: int
    file: int | None
    rests_on: bytes | None


class Delta(NamedTuple):
    base: Base
    base_hash: bytes
    size: int
    own_len: int


def read_field(data: bytes) -> Delta:
    """Reads a label's optional field 1."""
    fields = Fields(data)
    base_id, position, flags = fields.take(32), fields.varint(), fields.varint()
    require(flags < 4, "malformed")
    base = Base(base_id, position, fields.uint(64) if flags & 1 else None, fields.take(16) if flags & 2 else None)
    delta = Delta(base, derive("blindmesh/7 base", fields.taken())[:16], fields.varint(), fields.varint())
    fields.end()
    require(position < 2**62 and delta.own_len < delta.size <= 2**40, "out-of-bounds")
    return delta


def rebuild(base: IO[bytes], unpacked: IO[bytes], size: int, own_len: int) -> Iterator[bytes]:
    """Yields the plaintext a span at a time, each once it has been checked."""
    span_bytes = next(2**power for power in range(17, 23) if 32 * 2**power >= size or power == 22)
    unpacked.seek(own_len)
    copies, checks = _recipe(unpacked.read(2**21 + 1))
    require(len(checks) == 4 * -(-size // span_bytes), "bad-packing")
    stretches, own_at = [], 0
    for own, start, length in copies:
        stretches += [(unpacked, own_at, own), (base, start, length)]
        own_at += own
    require(own_at <= own_len == size - sum(length for _, _, length in copies), "bad-packing")
    stretches.append((unpacked, own_at, own_len - own_at))

    span, done = bytearray(), 0
    for source, start, length in stretches:
        source.seek(start)
        while (left := start + length - source.tell()) > 0:
            piece = source.read(min(left, span_bytes - len(span)))
            require(piece, "bad-packing")
            span += piece
            if len(span) in (span_bytes, size - done):
                check = checks[4 * (done // span_bytes) :][:4]
                require(zlib.crc32(span).to_bytes(4, "little") == check, "bad-packing")
                yield bytes(span)
                span, done = bytearray(), done + len(span)


def _recipe(data: bytes) -> tuple[list[tuple[int, int, int]], bytes]:
    """For each copy: the own bytes before it, where it begins in the base, and its length. Then the checks."""
    require(len(data) <= 2**21, "bad-packing")
    fields, copies, source_end = Fields(data), [], 0
    count = _number(fields)
    require(count <= 2**15, "bad-packing")
    for _ in range(count):
        own, length, moved = _number(fields), _number(fields), _number(fields)
        start = source_end + own + (-(moved + 1) // 2 if moved % 2 else moved // 2)
        require(length > 0 and start >= 0, "bad-packing")
        copies.append((own, start, length))
        source_end = start + length
    return copies, fields.rest()


def _number(fields: Fields) -> int:
    try:
        number: int = fields.varint()
    except Refused:
        raise Refused("bad-packing") from None
    require(number < 2**42, "bad-packing")
    return number
