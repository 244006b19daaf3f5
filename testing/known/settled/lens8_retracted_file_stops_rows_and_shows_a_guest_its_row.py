"""Retracting a file makes `rows` of the station's other files fail, and the error shows a guest the retracted row.

A list of visits, with a date such as 03/04/2026, lands in the watched folder, and an admin retracts it. `rows` takes every
retracted file of the station into its table, whatever the pattern, and checks its dates too. So `rows '*/level*'`, whose own
dates are plain, now exits 1 with no table, and quotes the retracted line, even to a guest who is refused that file.
With --order the retracted file is a spreadsheet's month-first copy. It then decides how another file's dates are read:
a log of 1 to 3 February, which was rightly refused before, comes out as 2 January, 2 February and 2 March, with exit 0.

It breaks Q231 (a guest is refused retracted data), P44, Q1 and Q4. Right: a retracted file outside the pattern changes
nothing but rows that equal its own, and is never quoted. With --control nothing is retracted.
"""

# Play: 10 s, steady

import sys

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, until, verdict

IS_OF_ORDER = "--order" in sys.argv

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, folder = mesh.admin, mesh.folder()
    if IS_OF_ORDER:
        (folder / "level.csv").write_text("date,Level\n" + "".join(f"0{it}/02/2026 10:00,0.4{it}\n" for it in (1, 2, 3)))
        (folder / "wrong.csv").write_text("date,Level\n01/30/2026 10:00,0.39\n")
    else:
        (folder / "level.csv").write_text("time,Level\n2026-11-01 00:00,0.45\n2026-11-01 01:00,0.46\n")
        (folder / "wrong.csv").write_text("date,landowner,phone\n03/04/2026,J Smith,555-0100\n")
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    gauge.call("sync")
    (guest,) = mesh.enrol("guest", ["guest"], "--stations", "gauge")
    has_keys = lambda: admin.call("sync") and guest.call("get", "gauge/level.csv", check=False).returncode == 0
    until(has_keys, "the guest gets no keys")
    if FAULT:
        admin.call("retract", "gauge/wrong.csv")
        setup(guest.call("get", "gauge/wrong.csv", check=False).returncode != 0, "the guest reads the retracted file")

    run = guest.call("rows", "*/level*", check=False)
    if IS_OF_ORDER:
        verdict(run.returncode != 0 or b"2026-01-02" not in run.stdout, f"with no --dates, `rows` gives {run.stdout}")
    is_whole = run.returncode == 0 and len(run.stdout.splitlines()) == 3
    verdict(is_whole and b"Smith" not in run.stderr, f"the guest's `rows '*/level*'` gives {said(run)}")
