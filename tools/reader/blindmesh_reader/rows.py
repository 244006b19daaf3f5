"""What the bytes of a logger's file show of its rows."""

import re
from itertools import pairwise

_NUMBER = re.compile(rb"(?<!\w)\d+(?!\w)")
_WORD = re.compile(rb"[A-Za-z]{2,}")
_MAX_HEADINGS = 8
_MAX_HEADER_LINES = 64
_VARIED_STEPS = 32
_RUN_BYTES = 1 << 20
_HEAD_BYTES = 64 << 10
_DATE = re.compile(
    rb"(?<!\d)\d{1,4}([-/.])\d{1,2}\1\d{2,4}(?!\d)|(?<![\d.])(20\d{6}|1\d{9})"
    rb"|(?<!\d)20\d\d[\x80-\xff]\D*\d{1,2}[\x80-\xff]\D*\d{2,4}(?!\d)"
)


def is_dated(row: bytes) -> bool:
    return bool(_DATE.search(row))


def is_binary(text: bytes) -> bool:
    return min(text[:512], default=9) < 9


def has_readings_that_vary(text: bytes) -> bool:
    rows = ([int(it[-64:]) for it in re.findall(rb"\d+", line)] for line in text[:_HEAD_BYTES].split(b"\n"))
    steps = {tuple((now - before) % 2**64 for before, now in zip(*pair, strict=False)) for pair in pairwise(rows)}
    return len(steps) >= _VARIED_STEPS


def first_row(text: bytes) -> bytes | None:
    lines = [line for line in text[:_HEAD_BYTES].split(b"\n")[:-1] if line.strip() and not line.startswith(b"#")]
    about_logger = 4 if text.startswith(b'"TOA5"') else 0
    words = [len(_WORD.findall(line)) for line in lines]
    wordier = {at for at in range(len(words) - 1) if words[at] >= words[at + 1] + 2}
    numbered = list(enumerate(lines))[about_logger:]
    rows = (line for at, line in numbered if at >= _MAX_HEADINGS or _NUMBER.search(line) and at not in wordier)
    header = list(enumerate(pairwise(lines[:_MAX_HEADER_LINES])))
    columns = [at for at, (line, below) in header if not _NUMBER.search(line) and is_dated(below)]
    headings = wordier | {at for end in columns for at in range(end) if words[end + 1] < words[at]}
    dated = (line for at, line in numbered if all(map(is_dated, lines[at : at + 2])) and at not in headings)
    return next(dated, None) or next(rows, None)


def shares_rows(older: bytes | None, newer: bytes | None, is_near: bool) -> bool:
    if older is None or newer is None:
        return is_near
    if is_binary(older):
        ends = [len(text.rstrip(b"\0")) for text in (older, newer)]
        samples = [slice(max(0, end - 256), end) for end in ends] + [slice(2048, 2304)] * (min(ends) >= 2304)
        in_both = (it for it in samples if it.stop <= min(len(older), len(newer)))
        return any(any(older[it]) and older[it] == newer[it] for it in in_both)
    ours, theirs = first_row(older), first_row(newer)
    if ours is None or theirs is None:
        return False
    return ours == theirs or is_near and (theirs in older.split(b"\n") or ours in newer.split(b"\n"))


def has_retracted_rows(retracted: bytes, is_a_start: bool, is_of_a_log: bool, text: bytes) -> bool:
    first = first_row(retracted) if is_a_start else None
    body = retracted[(b"\n" + retracted).index(b"\n" + first + b"\n") :] if first else retracted
    lines = [line for line in body.splitlines() if line]
    are_dated = bool(lines) and not is_binary(lines[0]) and is_dated(lines[0])
    if not are_dated and min(retracted[:_RUN_BYTES], default=9) < 9:
        return retracted[:_RUN_BYTES] in text
    rows = {_fields(it) for it in lines if (is_dated(it) if are_dated else is_of_a_log and re.search(rb"\d", it))}
    return not rows.isdisjoint(map(_fields, text.splitlines())) if rows else b"\n" + body[:_RUN_BYTES] in b"\n" + text


def _fields(row: bytes) -> tuple[bytes, ...]:
    return tuple(re.findall(rb'[^,;"\s]+', row))
