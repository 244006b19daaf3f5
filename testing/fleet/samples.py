"""Things to save."""

import io
import random
import re
import tarfile
import time

# Each program has this line, which begins with its serial. A shell script that has one can be signed as a release.
STAMP = re.compile(rb"blindmesh stamp: (\d{10}) (\d{10}) (\d{10}) (\d{10}) [ -~]{31}\n")
_ODD_VALUES = ["", "NAN", "-0.000", "-9999", "+1.50", "1e-07", ".5", "007", "9" * 25]


def rows(dice: random.Random, count: int, heading: str) -> str:
    """A logger's text, which is packed as columns, with the odd values that real ones write."""
    lines = [f"# {heading} {dice.getrandbits(64):016x}\n"]
    second, level = dice.randrange(1 << 31), dice.uniform(-2, 9)
    for _ in range(count):
        second, level = second + 60, level + dice.gauss(0, 0.02)
        flow = dice.choice(_ODD_VALUES) if dice.random() < 0.03 else f"{level * level:.4g}"
        when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))
        lines.append(f"{when},{level:.3f},{flow},{dice.randrange(1200):04}\n")
    return "".join(lines)


def tar(files: dict[str, bytes], modified_s: float = 0) -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as archive:
        for name, data in files.items():
            header = tarfile.TarInfo(name)
            header.size, header.mtime = len(data), modified_s
            archive.addfile(header, io.BytesIO(data))
    return stream.getvalue()
