"""East of Greenwich, `blindmesh.rows(since=datetime.now() - one hour)` has none of the last hour's rows, if those are in UTC.

The package passes a `datetime` with no zone on as bare text, which `rows` compares with the logger's wall clock. There is no warning.
`glob(since=...)` takes the same value for a local time, and finds the file.

It breaks docs/PYTHON.md ("A `datetime` with no zone is a local time") and P56. Right: the row, or a warning.
With --control the laptop's zone is UTC.
"""

# Play: 5 s, steady

import os
import time
import warnings
from datetime import datetime, timedelta

import blindmesh
from blindmesh.filesystem import FileSystem
from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, setup, verdict

os.environ["TZ"] = "JST-9" if FAULT else "UTC0"
time.tzset()

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    now = time.strftime("%Y-%m-%dT%H:%M:%S+0000", time.gmtime())
    gauge.put("weather.jsonl", f'{{"time":"{now}","rain_mm":0.2}}\n'.encode(), "--wait")
    since = datetime.now().astimezone().replace(tzinfo=None) - timedelta(hours=1)
    setup(FileSystem(mesh.admin.dir).glob("gauge/weather*", since=since), "`glob` does not find the file")
    with warnings.catch_warnings(record=True) as told:
        warnings.simplefilter("always")
        table = blindmesh.rows("gauge/weather*", since=since, dir=mesh.admin.dir)
    is_warned = any(it.category is blindmesh.Doubt for it in told)
    verdict(table.num_rows == 1 or is_warned, f"the table since {since} lacks the row of {now}, with no warning")
