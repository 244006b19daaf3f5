"""Step 2 for a stolen gateway never ends for a watched log: after every version that is marked has been retracted,
reads still refuse it.

A thief adds rows in several saves. `ls --versions` shows them as one suspect version, whose id retracts only the last
save. It then goes on showing that id alone, and `get` goes on saying that "`ls --versions` gives the id". That breaks
P114 and P44. Right: retracting what `ls --versions` marks lets the honest rows be read. In the control the thief saves
only once.
"""

# Play: 20 s, race

from _user import *

mesh()
start("gauge", *WATCH)
log_rows(csv(0, 200))
theft = a_moment()
for number in range(3 if FAULT else 1):
    log_rows(f"2026-06-01 00:0{number}:00,{number},thief\n")
stop("gauge")
bm("ada", "remove", "gauge", "--trust-before", theft, "--yes")

retracted = 0
for _ in range(10):
    versions = map(json.loads, bm("ada", "ls", "--versions", "--json", "gauge/", check=False).stdout.splitlines())
    for version in [it for it in versions if it["suspect"] and not it["retracted"]]:
        bm("ada", "retract", version["id"])
        retracted += 1
need(retracted, "nothing was suspect")
read = bm("ada", "get", "gauge/level.csv", check=False)
verdict(
    read.stdout.decode() != csv(0, 200),
    f"all {retracted} marked versions are retracted, and get exits {read.returncode}: {read.stderr[112:190]}",
)
