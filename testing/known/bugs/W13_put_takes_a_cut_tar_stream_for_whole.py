"""A tar stream breaks off between two files, or before the first (`ssh logger tar c . | blindmesh put --tar -`, and the
link drops). `put` saves some of the files, or none, says nothing and exits 0. INTERFACE.md: "0 done, 1 failed".

Right: a stream that lacks tar's end marker is a failure. (--control: the whole stream.)
"""

import io
import tarfile

from ..mesh import Mesh, rows
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,), stream = mesh.enrol("gateway", ["gauge"]), io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w", format=tarfile.GNU_FORMAT) as tar:
        for day in range(30):
            entry = tarfile.TarInfo(f"{day}.csv")
            entry.size = len(rows(1, 5))
            tar.addfile(entry, io.BytesIO(rows(1, 5)))
    # tar writes records of 10,240 bytes, so that is where a pipe breaks.
    run = gauge.call("put", "--tar", "-", data=stream.getvalue()[: 10_240 if FAULT else None], check=False)
    verdict(
        run.returncode or run.stderr or run.stdout.count(10) == 30,
        f"{run.stdout.count(10)} of 30 files are saved, with exit 0 and no word",
    )
