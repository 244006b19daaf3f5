"""A laptop that still runs 3246982c lists only the last picture of an upgraded gateway, in silence. With the earlier
gateway it had them all.

A camera writes each picture as imgN.jpg and as latest.jpg, which is not declared, and deletes the first name later.
The upgraded gateway notes the twin with a part under `.merged/`. The earlier laptop skips the warrant, takes that
for a merge, and hides the picture.

It breaks P33, and the CHANGELOG's "machines can be upgraded one at a time", though that advises laptops first.
Since protocol 5, the archives turn that laptop away, so its read must fail, and give every picture once it is upgraded.
Right: each picture under some name. --control runs the earlier program on the gateway and the archives too.
"""

# Play: 20 s, race

import os
import sys

import _mesh
from _gate import Station
from _mesh import FAULT, mesh, start, stop, verdict
from _needs import old

TODAYS = _mesh.PROGRAM
BEFORE = _mesh.PROGRAM = old("3246982c")
if not os.path.exists(BEFORE):
    print("set-up failed: no earlier release")
    sys.exit(2)
archives = mesh()
_mesh.PROGRAM = TODAYS if FAULT else BEFORE
for name in archives:
    stop(name)
    start(name)
gauge, pictures = Station().start(), [os.urandom(20_000) for _ in range(5)]
for number, picture in enumerate(pictures):
    for name in (f"img{number}.jpg", "latest.jpg"):
        (gauge / name).write_bytes(picture)
    gauge.sync()
    (gauge / f"img{number}.jpg").unlink()
    gauge.sync()
_mesh.PROGRAM = BEFORE
if FAULT:
    if gauge.mirror()[1] == 0:
        verdict(True, "the earlier laptop's read succeeds, though no archive talks to it")
    _mesh.PROGRAM = TODAYS
files, code, warnings = gauge.mirror()
found = sum(it in files.values() for it in pictures)
verdict(found < 5, f"{found} of 5 pictures; exit {code}, {len(warnings)} warnings")
