"""A log that is compressed a second time is sent again, and listed twice, with no warning.

A job runs `gzip level.csv`. Later it unpacks the log, adds rows, and packs it again. `get -r` then gives every row in both
level.csv and level.csv.gz. With --xz the copy is packed anew with xz, and with --moved it is put away with `cp` and `rm`.
Before the fix of port5, each row was listed once.

It breaks P58 and P33. The cause is `Cursor::is_repeated` in frontends/src/watch/matching/compressed.rs. It is never cleared,
so `lately_gone` passes over a log whose one copy has gone. Right: each row is listed once, or the listing warns.
With --control the log is compressed only once.
"""

# Play: 10 s, steady

import subprocess
import sys

from _gate import HEADER, Station
from _mesh import FAULT, csv, mesh, verdict


def run(*commands):
    for command in commands:
        subprocess.run(command, shell=True, cwd=gauge.folder, check=True)
        gauge.sync()


mesh()
gauge = Station().start()
for part in (HEADER + csv(0, 144), csv(144, 144)):
    gauge.add("level.csv", part)
    gauge.sync()
if FAULT and "--xz" in sys.argv:
    run("gzip level.csv", "zcat level.csv.gz | xz > level.csv.xz; rm level.csv.gz")
elif FAULT and "--moved" in sys.argv:
    run("gzip level.csv", "mkdir old; cp level.csv.gz old", "rm level.csv.gz")
else:
    run(*["gzip level.csv", "gunzip level.csv.gz"] * FAULT)
    gauge.add("level.csv", csv(288, 144))
    gauge.sync()
    run("gzip level.csv")
gauge.sync()
files, code, warnings = gauge.mirror()
verdict(len(files) > 1 and not warnings, f"`get -r` gives {sorted(files)}; exit {code}; {len(warnings)} warnings")
