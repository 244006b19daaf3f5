"""Whether two of a logger's files have a row in common. It compares lines by their fields, and reads no columns."""

import re
from itertools import pairwise

_HEAD_BYTES = 16 << 10
_VARIED_STEPS = 32
_DATE = re.compile(
    rb"(?<!\d)\d{1,4}([-/.])\d{1,2}\1\d{2,4}(?!\d)|(?<![\d.])(20\d{6}|1\d{9})"
    rb"|(?<!\d)20\d\d[\x80-\xff]\D*\d{1,2}[\x80-\xff]\D*\d{2,4}(?!\d)"
)
_NUMBER = re.compile(rb"(?<!\w)\d+(?!\w)")

Rows = set[tuple[bytes, ...]]


def is_binary(text: bytes) -> bool:
    return min(text[:512], default=9) < 9


def has_readings_that_vary(text: bytes) -> bool:
    lines = ([int(it[-64:]) for it in re.findall(rb"\d+", line)] for line in text[:_HEAD_BYTES].split(b"\n"))
    steps = {tuple((now - before) % 2**64 for before, now in zip(*pair, strict=False)) for pair in pairwise(lines)}
    return len(steps) >= _VARIED_STEPS


def dated_rows(text: bytes) -> Rows:
    return _rows_with(_DATE, text)


def rows(text: bytes) -> Rows:
    """If any line has a date, those with none are taken for headings."""
    return dated_rows(text) or _rows_with(_NUMBER, text)


def _rows_with(pattern: re.Pattern[bytes], text: bytes) -> Rows:
    lines = () if is_binary(text) else text.splitlines()[4 * text.startswith(b'"TOA5"') :]
    return {tuple(re.findall(rb'[^,;"\s]+', it)) for it in lines if pattern.search(it) and not it.startswith(b"#")}
