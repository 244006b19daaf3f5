"""A gateway watches a folder of 50,000 small files, and keeps something of each in memory. That breaks "a gateway stays
within 32 MiB". A test build has more code than a release, which rests at 20 MiB, so this judges only what is added.

Right: it adds at most 12 MiB.
"""

import re
from pathlib import Path

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, until, verdict

FILES, ROOM_KIB = 50_000 if FAULT else 100, 12 << 10


def own_kib(node):
    """Its memory, without the code."""
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])


with Mesh() as mesh:
    (gauge,), folder = mesh.enrol("gateway", ["gauge"]), mesh.small_disk("logger", 400 << 20)
    watch, saved = ["--watch", folder, "--watch-interval", "1s"], lambda: gauge.status()["objects"]["unreplicated"]
    append(folder / "first.csv", rows(1, 5))
    gauge.start(*watch)
    until(saved, "the first file is not saved")
    at_rest = own_kib(gauge)
    gauge.stop()
    for number in range(FILES):
        (folder / f"{number}.csv").write_bytes(rows(number, number))
    gauge.start(*watch)
    until(lambda: own_kib(gauge) - at_rest > ROOM_KIB or saved() > FILES, "the files are not saved")
    added = own_kib(gauge) - at_rest
    verdict(added <= ROOM_KIB, f"it has taken {added >> 10} MiB more than at rest")
