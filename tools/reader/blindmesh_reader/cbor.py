"""The CBOR of FORMAT.md. Libraries interpret tags and limit nesting, so they refuse extra fields that must be ignored."""

import math

from .conventions import Fields, Refused, require

_UNSIGNED, _NEGATIVE, _BYTES, _TEXT, _ARRAY, _MAP, _TAG, _SIMPLE = range(8)
_CONSTANTS = {0xF4: False, 0xF5: True, 0xF6: None}
_BREAK = 0xFF
# Stands for a map, a tag or a float. No field that is read can be one.
_OTHER = object()


def one_cbor_item(data):
    fields, whole = Fields(data), []
    # Each open container's items so far, and how many it has in all.
    opened = [(whole, 1)]
    try:
        while opened:
            items, count = opened[-1]
            if len(items) == count or (count == math.inf and _take_break(fields)):
                opened.pop()
                continue
            item, inside = _item(fields)
            items.append(item)
            if inside:
                opened.append(([] if item is _OTHER else item, inside))
        fields.end()
    except (Refused, UnicodeDecodeError):
        raise Refused("malformed") from None
    return whole[0]


def _item(fields):
    """The next item, and how many of those that follow are inside it."""
    first, major, number = _head(fields)
    if major in (_BYTES, _TEXT):
        chunks = _chunks(fields, major) if number == math.inf else [fields.take(number)]
        return (b"".join(chunks) if major == _BYTES else "".join(chunk.decode() for chunk in chunks)), 0
    if major in (_ARRAY, _MAP):
        return ([], number) if major == _ARRAY else (_OTHER, 2 * number)
    require(number != math.inf, "malformed")
    if major in (_UNSIGNED, _NEGATIVE):
        return (number if major == _UNSIGNED else -1 - number), 0
    return _CONSTANTS.get(first, _OTHER), int(major == _TAG)


def _head(fields):
    first = fields.uint(8)
    major, number = divmod(first, 32)
    require(not 28 <= number <= 30, "malformed")
    if number >= 24:
        number = math.inf if number == 31 else int.from_bytes(fields.take(1 << (number - 24)), "big")
    return first, major, number


def _chunks(fields, major):
    while not _take_break(fields):
        _, of_chunk, length = _head(fields)
        require(of_chunk == major, "malformed")
        yield fields.take(length)


def _take_break(fields):
    is_break = fields.at < len(fields.data) and fields.data[fields.at] == _BREAK
    fields.at += is_break
    return is_break
