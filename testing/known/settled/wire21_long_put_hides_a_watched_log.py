"""A `put` that has been running for a while takes the name of a watched log, which is then listed aside.

`put --tar -` may read a stream for days, and learns only once, at its start, which names the folder has.

Right: that file is refused, as it is with --control, where the log is there before `put` begins.
"""

# Play: 10 s, race

import io
import subprocess
import tarfile

from _gate import Station
from _mesh import FAULT, PROGRAM, ROOT, RUNNING, csv, mesh, verdict


def send(name):
    entry = tarfile.TarInfo(name)
    entry.size = 4
    put.stdin.write(entry.tobuf() + b"put\n".ljust(512, b"\0"))
    put.stdin.flush()
    return put.stdout.readline()


def log():
    for part in csv(0, 300), csv(300, 10):
        gauge.add("level.csv", part)
        gauge.sync()


mesh()
gauge = Station().start()
FAULT or log()
put = RUNNING["put"] = subprocess.Popen(
    [PROGRAM, "--dir", ROOT / "gauge", "put", "--tar", "-"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
)
assert send("first.txt")
FAULT and log()
with tarfile.open(fileobj=(rest := io.BytesIO()), mode="w") as tar:
    entry = tarfile.TarInfo("level.csv")
    entry.size = 4
    tar.addfile(entry, io.BytesIO(b"put\n"))
put.communicate(rest.getvalue())
gauge.sync()
files, code, warnings = gauge.mirror()
verdict(
    (gauge / "level.csv").read_bytes() != files.get("level.csv"),
    f"put exits {put.returncode}; the station has {gauge.names()}; exit {code}, {warnings}",
)
