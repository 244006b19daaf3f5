"""`glob(..., since=datetime.now() - timedelta(hours=1))` silently leaves out files that were written a moment ago, east
of Greenwich.

In Python a datetime with no zone is local time: `datetime.now()` gives one, and `.timestamp()` reads it so. The package
passes its digits on, and the program takes those for UTC. West of Greenwich `until=datetime.now()` leaves out the last
hours in the same way.

That breaks P56 ("every Python answer is whole or raises") and P43. Right: the file is listed, or the naive time is
refused or warned of. With --control the laptop's zone is UTC. The package (python/) must be on PYTHONPATH.
"""

# Play: 10 s, race

import warnings
from datetime import datetime, timedelta

from _client import put
from _mesh import *

os.environ["PATH"] = f"{Path(PROGRAM).resolve().parent}:{os.environ['PATH']}"
import fsspec  # noqa: E402

import blindmesh.filesystem  # noqa: E402

mesh()
put("level.csv", csv(0, 5).encode())
time.sleep(1.5)
[kind] = [
    it
    for it in vars(blindmesh.filesystem).values()
    if isinstance(it, type) and issubclass(it, fsspec.AbstractFileSystem) and "blindmesh" in it.__module__
]
files, seen = kind(dir=str(ROOT / "ada")), {}
for zone, flag, ago in ("NZST-12", "since", 1), ("PST8", "until", 0):
    os.environ["TZ"] = zone if FAULT else "UTC0"
    time.tzset()
    with warnings.catch_warnings(record=True) as warned:
        try:
            seen[f"{flag} in {os.environ['TZ']}"] = files.glob(
                "gauge/*.csv", **{flag: datetime.now() - timedelta(hours=ago)}
            ) or [str(it.message) for it in warned]
        except (ValueError, TypeError) as error:
            seen[flag] = [repr(error)]
verdict(not all(seen.values()), f"of a file that was written 2 s ago, glob gives {seen}")
