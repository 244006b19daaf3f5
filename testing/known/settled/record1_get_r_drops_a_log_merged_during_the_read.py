"""`get -r` exits 0 in silence without confirmed rows, if the logger appends its daily file to a longer one during the
read.

The logger adds `today.csv` to `2027.csv`, deletes it, and begins a new `today.csv`, as READING.md says that it may. A
`get -r` that has already written `2027.csv` then reads the new `today.csv`. Yesterday's rows, which a `sync` had
confirmed before the read began, are in no file of the folder.

That breaks P42 and B14. Right: the folder has those rows, or the command warns or fails. With --control the logger
renames the file, and does not merge it.
"""

# Play: 25 s, race

import fcntl
import os
import subprocess
import time

from _mesh import *

mesh()
(LOGGER / "2027.csv").write_text(csv(0, 300))
(LOGGER / "photos").mkdir()
for n in range(1500):
    (LOGGER / f"photos/{n:04}.jpg").write_bytes(b"\xff\xd8\xff\xe0" + os.urandom(3000))
start("gauge", "--watch", LOGGER, "--watch-interval", "300ms")
start("ada")
for first in (300, 400):
    with open(LOGGER / "today.csv", "a") as file:
        file.write(csv(first, 100))
    settle()
confirmed = (csv(0, 300) + csv(300, 100) + csv(400, 100)).splitlines()

# Nobody reads its output for a while, as with `| less`. A slow link holds it up just as well.
read_end, write_end = os.pipe()
fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)
command = [PROGRAM, "--dir", ROOT / "ada", "get", "-r", "gauge/", "-o", ROOT / "copy", "--json"]
get = RUNNING["get"] = subprocess.Popen(command, stdout=write_end, stderr=subprocess.PIPE)
os.close(write_end)
if not within(60, lambda: list((ROOT / "copy").rglob("2027.csv"))):
    print("set-up failed: the read did not begin")
    sys.exit(2)
time.sleep(1)

if FAULT:
    with open(LOGGER / "2027.csv", "a") as year:
        year.write((LOGGER / "today.csv").read_text())
    (LOGGER / "today.csv").unlink()
else:
    (LOGGER / "today.csv").rename(LOGGER / "2027-b.csv")
(LOGGER / "today.csv").write_text(csv(500, 5))
settle()
settle()
bm("ada", "ls", "gauge/")

with open(read_end, "rb") as lines:
    lines.read()
said = get.communicate()[1].decode().strip()
have = {line for path in (ROOT / "copy").rglob("*.csv") for line in path.read_text().splitlines()}
missing = [row for row in confirmed if row not in have]
verdict(
    missing and get.returncode == 0 and not said,
    f"get -r exited {get.returncode}, said {said[:200]!r}, and lacks {len(missing)} of {len(confirmed)} confirmed rows",
)
