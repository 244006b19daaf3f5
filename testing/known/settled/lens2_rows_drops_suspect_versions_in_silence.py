"""After a stolen gateway is replaced, `rows` leaves out its suspect tables with exit 0 and no warning, though nobody has decided on them.

A station saves each day's table under one name, and `rows` reads every version. The gateway is removed with an early
cut-off, so two honest days are suspect, and `rows` rightly exits 3. Then the replacement saves the name, as the handbook
has it. From then on `rows` lacks those two days, says nothing, and exits 0. `--gaps` calls them `never_recorded`.

It breaks P171 (exit 0 only with every announced row), P82 (suspect objects are left out with a warning) and Q17.
Right: exit 3, or a warning, until an admin runs `vouch` or `retract`. With --control all three days are trusted.
"""

# Play: 10 s, steady

import datetime

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict


def table(day):
    start = datetime.datetime(2026, 11, 1)
    hours = range(24 * day, 24 * day + 24)
    return ("time,number\n" + "".join(f"{start + datetime.timedelta(hours=it)},{it}\n" for it in hours)).encode()


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin = mesh.admin
    ids = [gauge.put("today.csv", table(day), "--wait") for day in range(3)]
    admin.call("remove", "gauge", "--trust-through", ids[0 if FAULT else 2], "--yes")
    (heir,) = mesh.enrol("gateway", ["heir"], "--replaces", "gauge")
    heir.call("sync")
    heir.put("today.csv", table(3), "--wait")

    run = admin.call("rows", "gauge/today*", check=False)
    count = len(run.stdout.splitlines()) - 1
    setup(count >= 48, f"the trusted days are not read: {run.stderr}")
    gaps = admin.lines("rows", "gauge/today*", "--gaps", "--until", "2026-11-04", check=False)
    verdict(
        count == 96 or run.returncode == 3 or b"suspect" in run.stderr,
        f"`rows` gives {count} of 96 rows, exits {run.returncode} and says {run.stderr.decode()!r}; --gaps says {gaps}",
    )
