"""With no link, `--stale --no-wait` does not reach `tail NAME` or `--arrived-since`.

The station is pinned, and no archive answers. `ls --arrived-since 1d --stale` exits 3, and says "add --stale". `tail
--stale --no-wait gauge/level.csv` waits ten seconds for the archives, and then says that none was asked.

It breaks P41 (`--stale` warns wherever the read would have exited 3), P45, and READING.md ("waits at most two seconds
for the archives, or not at all with --no-wait"). Right: both answer at once, with a warning. With --control the
archives answer.
"""

# Play: 25 s, race

import signal
import time

from _client import put
from _mesh import FAULT, RUNNING, bm, csv, mesh, verdict

archives = mesh()
put("level.csv", csv(0, 5).encode())
bm("ada", "pin", "gauge/")
for name in archives if FAULT else []:
    RUNNING[name].send_signal(signal.SIGSTOP)


def timed(*words):
    began = time.monotonic()
    return bm("ada", *words, "--stale", "--no-wait", check=False).returncode, round(time.monotonic() - began, 1)


get, tail, ls = timed("get", "gauge/level.csv"), timed("tail", "gauge/level.csv"), timed("ls", "--arrived-since", "1d")
verdict(ls[0] == 3 or tail[1] > get[1] + 5, f"(exit, seconds): get {get}, tail {tail}, ls --arrived-since {ls}")
