"""A power cut takes replicated rows out of a watched SQLite database, as analysts read it, with no warning.

WATCHING.md says of a power cut: "No saved row is lost. The gateway flushes the logger's file to its card before it
saves from it." It flushes neither a database nor its `-wal`. With `journal_mode=wal` and `synchronous=normal`, the
usual choice on a card, SQLite does not flush a commit either. So rows are replicated and announced, the power is cut,
the logger's database comes back without them, and the gateway saves that as the latest version. `get` exits 0 without
rows that it gave before.

It breaks B16 and P60. Right: the rows are still in a listed file. --control kills the same programs, and cuts no power.
It needs root, to mount the card.
"""

# Play: 15 s, race

import atexit
import fcntl
import os
import signal
import sqlite3
import struct
import subprocess
import sys

from _gate import Station
from _mesh import FAULT, ROOT, RUNNING, mesh, verdict

LOGGER = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.executescript("pragma journal_mode=wal; pragma synchronous=normal; create table if not exists readings(number)")
for line in sys.stdin:
    database.execute("insert into readings values (?)", [int(line)])
    print(flush=True)
database.close()
"""
gauge, image = Station(), ROOT / "card.ext4"


def run(*command):
    if subprocess.run(command, capture_output=True).returncode:
        print("set-up failed:", command)
        sys.exit(2)


def mount():
    run("mount", "-o", "loop", image, gauge.folder)


def log(numbers):
    if "logger" not in RUNNING:
        command = [sys.executable, "-c", LOGGER, gauge / "readings.db"]
        RUNNING["logger"] = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
    for number in numbers:
        print(number, file=RUNNING["logger"].stdin)
        RUNNING["logger"].stdout.readline()


def read():
    (files, code, warnings), numbers = gauge.mirror(), set()
    for data in files.values():
        (copy := ROOT / f"{os.urandom(8).hex()}.db").write_bytes(data)
        numbers |= {number for (number,) in sqlite3.connect(copy).execute("select number from readings")}
    return numbers, sorted(files), code, warnings


with open(image, "wb") as file:
    file.truncate(64 << 20)
run("mkfs.ext4", "-qF", image)
mount()
atexit.register(subprocess.run, ["umount", "--lazy", gauge.folder], capture_output=True)
mesh()
log(range(10))
RUNNING.pop("logger").communicate()
gauge.start()
log(range(10, 20))
gauge.sync(1.5)
if read()[0] != set(range(20)):
    print("set-up failed: the rows did not arrive")
    sys.exit(2)

gauge.stop(signal.SIGKILL)
(ROOT / "gauge/run/socket").unlink(missing_ok=True)
(logger := RUNNING.pop("logger")).kill()
logger.wait()
if FAULT:
    root = os.open(gauge.folder, os.O_RDONLY)
    fcntl.ioctl(root, 0x8004587D, struct.pack("I", 2))  # Halts this one file system, without flushing it.
    os.close(root)
run("umount", gauge.folder)
run("cp", "--sparse=always", image, image := ROOT / "card-after.ext4")
mount()

log(range(20, 25))
gauge.start()
gauge.sync(4)
numbers, names, code, warnings = read()
missing = sorted(set(range(25)) - numbers)
verdict(
    missing,
    f"get -r exits {code} with {len(warnings)} warnings, gives {names}, and lacks these announced readings: {missing}",
)
