"""`remove --trust-before 2027-01-04T09:30:00.123+02:00` is taken as 09:30 UTC, so two hours of a thief's data stay
trusted.

A time with a fraction of a second and a zone east of Greenwich, as Python's `isoformat()` and PowerShell's `Get-Date
-Format o` print it, is accepted, and its zone is dropped in silence. `get` then gives the thief's version with exit 0
and no warning. `ls --since` reads the same text rightly. That breaks P82. Right: the zone is obeyed, or the time is
refused, as it is without the fraction. The control gives the same moment in UTC.
"""

# Play: 10 s, race

from datetime import datetime, timedelta, timezone

from _user import *

mesh()
start("gauge")
put("gauge", "level.csv", b"honest\n", "--wait")
time.sleep(3)
theft = datetime.now(timezone(timedelta(hours=2 if FAULT else 0))).isoformat(timespec="microseconds")
time.sleep(3)
put("gauge", "level.csv", b"thief\n", "--wait")
removal = bm("ada", "remove", "gauge", "--trust-before", theft, "--yes", check=not FAULT)
if removal.returncode:
    verdict(False, f"{theft} was refused")
read = bm("ada", "get", "gauge/level.csv", check=False)
verdict(
    read.stdout == b"thief\n",
    f"after --trust-before {theft}, get exits {read.returncode} with {read.stdout}, and says {read.stderr[:80]}",
)
