"""The rows of a retracted upload come back in `rows`, with exit 0 and no warning, once the logger's next download has them.

A logger's memory is downloaded and saved with `put`. An admin retracts that as wrong. The next download has the same ten
rows and ten more. `get` of it warns that it has retracted rows. `rows` compares only with retracted parts of watched files,
and has no warning either. `--gaps` also calls a retracted upload's day `never_recorded`.

It breaks Q13 (a dated row that equals a retracted one is left out) and Q17. Right: the ten rows are left out, or at least
the table warns as `get` does. With --control the next download has only the new rows, and no gap is asked for.
"""

# Play: 10 s, steady

import datetime
import json

from ..mesh import Mesh
from ..outcome import FAULT, verdict


def table(hours):
    start = datetime.datetime(2026, 11, 1)
    return ("time,number\n" + "".join(f"{start + datetime.timedelta(hours=it)},{it}\n" for it in hours)).encode()


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, wrong = mesh.admin, []
    admin.call("retract", gauge.put("download-1.csv", table(range(10)), "--wait"))
    gauge.put("download-2.csv", table(range(0 if FAULT else 10, 20)), "--wait")
    run = admin.call("rows", "gauge/download*", "--json", check=False)
    back = [it["number"] for it in map(json.loads, run.stdout.splitlines()) if it["number"] < 10]
    if back and run.returncode == 0 and b"retracted" not in run.stderr:
        warning = admin.call("get", "gauge/download-2.csv", check=False).stderr.decode()[:90]
        wrong.append(f"`rows` gives {len(back)} retracted rows in silence, while `get` says {warning!r}")

    days = [gauge.put(f"day-{it}.csv", table(range(100 + 24 * it, 124 + 24 * it)), "--wait") for it in range(3)]
    if FAULT:
        admin.call("retract", days[1])
    gaps = admin.lines("rows", "gauge/day-*", "--gaps", "--until", "2026-11-08T04:00", check=False)
    wrong += [f"--gaps says {it}" for it in gaps if it["cause"] != "retracted"]
    verdict(not wrong, "; ".join(wrong))
