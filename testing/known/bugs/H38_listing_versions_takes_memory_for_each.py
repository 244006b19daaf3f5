"""A name has been saved 60,000 times, as a file of state is in a few days. `ls --versions` holds them all in memory at once,
so enough of them break "an analyst stays within 512 MiB". This judges only how its memory grows.

Right: it takes at most 8 MiB more than other reads have.
"""

import io
import re
import tarfile
from pathlib import Path

from ..mesh import Mesh
from ..outcome import FAULT, verdict

VERSIONS, ROOM_KIB = 60_000 if FAULT else 100, 8 << 10


def peak_kib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1])


with Mesh() as mesh:
    (gauge,), admin, stream = mesh.usual(), mesh.admin, io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w") as tar:
        for _ in range(VERSIONS):
            tar.addfile(tarfile.TarInfo("state.txt"), io.BytesIO())
    gauge.call("put", "--tar", "-", data=stream.getvalue())
    gauge.call("sync")
    admin.call("get", "gauge/state.txt")
    admin.start()
    admin.call("get", "gauge/state.txt")
    before = peak_kib(admin)
    assert len(admin.lines("ls", "--versions", "gauge/state.txt")) == VERSIONS
    added = peak_kib(admin) - before
    verdict(added <= ROOM_KIB, f"{VERSIONS} versions took {added >> 10} MiB")
