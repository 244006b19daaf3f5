"""What is saved. It follows from a key and a size, so the judge can make it again from those."""

import hashlib
import random
from functools import lru_cache

MARK = "qzvmark"  # In every name and every file, so that a disk or a message can be searched for either.
ROW = 40


def sha(data):
    return hashlib.sha256(data).hexdigest()[:20]


@lru_cache(4096)
def _rows(key, block):
    dice, tag = random.Random(f"{key} {block}"), sha(key.encode())[:10]
    return "".join(f"{MARK},{tag},{block * 256 + i:09},{dice.gauss(500, 3):010.3f}\n" for i in range(256)).encode()


def body(key, size):
    """A key that starts with `rows` gives a logger's text, of which each size is the start of the next. `A@N>B` "
    "is N bytes of A, and then B."""
    if ">" in key:
        start, rest = key.rsplit(">", 1)
        start, count = start.rsplit("@", 1)
        return body(start, min(size, int(count))) + body(rest, size)[int(count) :]
    if key.startswith("rows"):
        return b"".join(_rows(key, block) for block in range(size // (256 * ROW) + 1))[:size]
    return (f"{MARK} {sha(key.encode())}\n".encode() + random.Random(key).randbytes(size))[:size]
