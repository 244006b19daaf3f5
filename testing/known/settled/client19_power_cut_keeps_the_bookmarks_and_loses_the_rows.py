"""After a laptop's power cut, `tail --follow >> rows.txt` has lost rows for good.

The follower makes its bookmarks durable at once, but only flushes the rows before them into the kernel's cache, even
when its output is a plain file on the same disk. After the cut the bookmarks are past rows that the file no longer has,
and the same command goes on from there, with no word.

It breaks READING.md ("the same command goes on where it stopped. A row can come twice after a crash"). Right: each row
is in the file at least once. With --control the follower is only killed. It needs root, for a loop disk, and the
checkout on PYTHONPATH.
"""

# Play: 10 s, race

import atexit
import subprocess
import sys
import time

from _client import put
from _mesh import FAULT, PROGRAM, ROOT, RUNNING, csv, mesh, start, verdict, within

try:
    from testing.fleet.disks import Disk

    (ROOT / "home").mkdir()
    disk = Disk(ROOT / "home", 64 << 20)
except (ImportError, OSError, subprocess.CalledProcessError) as error:
    print("set-up failed:", error)
    sys.exit(2)
atexit.register(disk.discard)
rows = ROOT / "home/rows.txt"
rows.touch()
disk.flush()
mesh()
start("ada")


def follow_until(row):
    with open(rows, "ab") as output:
        command = [
            PROGRAM,
            "--dir",
            ROOT / "ada",
            "tail",
            "--follow",
            "--all",
            "--bookmarks",
            ROOT / "home/place",
            "gauge/",
        ]
        follower = RUNNING["tail"] = subprocess.Popen(command, stdout=output)
    assert within(30, lambda: row in rows.read_text())
    time.sleep(3)
    follower.kill()
    follower.wait()


put("01.csv", csv(0, 288).encode())
follow_until(csv(0, 288).splitlines()[-1])
if FAULT:
    disk.cut_power()
put("02.csv", csv(288, 1).encode())
follow_until(csv(288, 1).strip())
text = rows.read_text()
missing = sum(row not in text for row in csv(0, 288).splitlines())
verdict(missing, f"{missing} of the first day's 288 rows are not in the file")
