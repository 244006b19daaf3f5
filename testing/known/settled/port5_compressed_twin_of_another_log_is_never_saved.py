"""A compressed file is never saved if another log with the same rows has lately gone. `watch-delete` then deletes it.

A station has two rain gauges, whose files are equal on a dry day. North's grows in the folder, and is compressed at
midnight. South's is then fetched and compressed at once. The gateway takes both for copies of north's log. `sync` exits 0,
south's file is deleted, and no listing, version or warning shows that it ever was.
With --days one logger's rows have only the time of day. Three dry days that pass while the gateway is off are lost so.

It breaks P63 (a file is deleted only when it is saved), P58 and Q239. The cause is `leave_out_compressed` and `lately_gone` in
frontends/src/watch/matching/compressed.rs. A log that has gone in the last ten minutes matches a compressed file of any
name, and goes on matching after its own copy has been found. Right: each file is listed.
With --control it has rained in the south.
"""

# Play: 25 s, steady

import gzip
import subprocess
import sys

from _gate import Station
from _mesh import FAULT, mesh, verdict, within

IS_OF_DAYS = "--days" in sys.argv


def day(rain=0.0):
    date = "" if IS_OF_DAYS else "2027-01-04 "
    return "".join(f"{date}{n // 12:02}:{n % 12 * 5:02},{rain}\n" for n in range(288)).encode()


mesh()
gauge = Station("gauge", "--watch-delete", "--watch-finished-after", "12s").start()
for half in day()[: len(day()) // 2], day()[len(day()) // 2 :]:
    gauge.add("north/04.csv", half)
    gauge.sync()
subprocess.run(["gzip", gauge / "north/04.csv"], check=True)
others = [f"north/0{number}" for number in (5, 6, 7)] if IS_OF_DAYS else ["south/04"]
gauge.stop() if IS_OF_DAYS else gauge.sync(2)
for name in others:
    gauge.add(f"{name}.csv.gz", gzip.compress(day(0.0 if FAULT else 0.2)))
if IS_OF_DAYS:
    gauge.start()
gauge.sync(2)
is_deleted = within(40, lambda: not list(gauge.folder.rglob("*.gz")))
gauge.sync()

listed, warnings = [name for name, _ in gauge.names("--versions")], gauge.mirror()[2]
lost = [name for name in others if not any(it.startswith(name) for it in listed)]
verdict(lost, f"never saved: {lost}; deleted: {is_deleted}; every version: {listed}; warnings: {warnings}")
