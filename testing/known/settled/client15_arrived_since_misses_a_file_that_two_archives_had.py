"""A job that fetches "what has arrived since my last look" misses a file for good, with exit 0 and no warning.

A file reaches two archives of seven, which are then cut off. A certain `ls` at time T rightly lacks it. They return,
and the file is copied to the other five, all after T. `ls --arrived-since T` then leaves it out whenever it happens to
ask both of the first two, since it takes any two archives' word that it is older. The same command gives it on one try,
and not on the next.

It breaks READING.md (`--arrived-since` finds what has reached the archives since, and errs only by reaching further
back) and B14/P33. Right: each try lists it. With --control nothing is cut off, and the file is saved just after T.
"""

# Play: 35 s, race

import signal
import sys
import time

from _client import names, put
from _mesh import FAULT, ROOT, RUNNING, mesh, start, status, stop, verdict, within
from _session import is_connected


def must(holds, why):
    if not within(90, holds):
        print("set-up failed:", why)
        sys.exit(2)


def hold_it(archives):
    return all(status(name)["objects"]["held"] == 2 for name in archives)


archives = mesh(archives=7)
start("gauge")
put("first.csv", b"1\n")
names()
archives.sort(key=lambda name: not is_connected(RUNNING["gauge"], ROOT / name))
near, far = archives[:2], archives[2:]
if FAULT:
    for name in far:
        stop(name)
    put("flood.csv", b"2\n", wait=False)
    must(lambda: hold_it(near), "two archives do not get it")
    stop("gauge")
    for name in near:
        RUNNING[name].send_signal(signal.SIGSTOP)
    for name in far:
        start(name)
    must(lambda: names()[1].returncode == 0, "no read is certain")
time.sleep(3)
looked_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
listed, run = names()
assert (listed, run.returncode, run.stderr) == (["gauge/first.csv"], 0, b"")
time.sleep(1)
for name in near:
    RUNNING[name].send_signal(signal.SIGCONT)
if not FAULT:
    put("flood.csv", b"2\n")
must(lambda: hold_it(archives) and "gauge/flood.csv" in names()[0], "it does not spread")
tries = [names("--arrived-since", looked_at) for _ in range(60)]
missed = sum("gauge/flood.csv" not in listed and (run.returncode, run.stderr) == (0, b"") for listed, run in tries)
verdict(
    missed,
    f"a certain ls at T lacked the file; later {missed} of 60 `ls --arrived-since T` left it out, with exit 0 and no warning",
)
