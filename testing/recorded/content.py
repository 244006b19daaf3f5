"""What is saved. It follows from a key and a size, so the judge can make it again from those."""

import hashlib
import io
import random
from datetime import datetime, timedelta
from functools import lru_cache

from PIL import Image

MARK = "qzvmark"  # In every name and every file, so that a disk or a message can be searched for either.
ROW = 40


def sha(data):
    return hashlib.sha256(data).hexdigest()[:20]


@lru_cache(4096)
def _rows(key, block):
    dice, tag = random.Random(f"{key} {block}"), sha(key.encode())[:10]
    return "".join(f"{MARK},{tag},{block * 256 + i:09},{dice.gauss(500, 3):010.3f}\n" for i in range(256)).encode()


@lru_cache(4096)
def _dated(key, block):
    dice, day = random.Random(f"{key} {block}"), datetime(2026, 1, 1) + timedelta(int(key.split()[1]))
    times = (day + timedelta(seconds=block * 256 + i) for i in range(256))
    return [(time.isoformat(), round(dice.gauss(500, 3), 3)) for time in times]


def dated_rows(key, count):
    """The times and values of the key `dated N`, which has day N to itself."""
    return [row for block in range(count // 256 + 1) for row in _dated(key, block)][:count]


@lru_cache(256)
def picture(key):
    """A JPEG of smooth noise, with any of the settings that cameras have."""
    dice, file = random.Random(key), io.BytesIO()
    image = Image.frombytes("RGB", (40, 30), dice.randbytes(3600)).convert(dice.choice(["RGB", "RGB", "L"]))
    image.resize((dice.randint(150, 400), dice.randint(100, 300)), Image.Resampling.BICUBIC).save(
        file,
        "JPEG",
        comment=MARK,
        quality=dice.choice([60, 85, 95]),
        subsampling=dice.randrange(3),
        optimize=dice.random() < 0.5,
        progressive=dice.random() < 0.15,
        restart_marker_blocks=dice.choice([0, 0, 7]),
    )
    return file.getvalue()


def is_sequential(jpeg):
    return b"\xff\xc0" in jpeg.partition(b"\xff\xda")[0]


def body(key, size):
    """A key that starts with `rows` gives a logger's text, of which each size is the start of the next. `A@N>B` "
    "is N bytes of A, and then B."""
    if ">" in key:
        start, rest = key.rsplit(">", 1)
        start, count = start.rsplit("@", 1)
        return body(start, min(size, int(count))) + body(rest, size)[int(count) :]
    if key.startswith("dated"):
        rows = dated_rows(key, size // ROW + 1)
        return "".join(f"{time.replace('T', ' ')},{MARK},{value:011.3f}\n" for time, value in rows).encode()[:size]
    if key.startswith("text "):
        return key.removeprefix("text ").encode()[:size]
    if key.startswith("jpeg"):
        return picture(key)[:size]
    if key.startswith("rows"):
        return b"".join(_rows(key, block) for block in range(size // (256 * ROW) + 1))[:size]
    return (f"{MARK} {sha(key.encode())}\n".encode() + random.Random(key).randbytes(size))[:size]
