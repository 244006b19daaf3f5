"""`watch-logs = ["daily"]` declares nothing, so each day's row leaves the listing when the next day's file takes its
name.

A folder's name covers its files in `watch-ignore`, `hold-back`, the priorities, `ls` and `get -r`. In `watch-logs` it
is accepted, and matches no file. `get -r` exits 0 with one day of three, and no warning. That breaks a promise for
whoever took the advice to "declare the files that matter". Right: it covers the folder's files, or an alert says that
it does not. The control says "daily/*".
"""

# Play: 10 s, race

from _user import *

mesh()
(ROOT / "gauge/config.toml").write_text('watch-logs = ["daily"]\n' if FAULT else 'watch-logs = ["daily/*"]\n')
(LOGGER / "daily").mkdir()
start("gauge", *WATCH)
if FAULT and RUNNING["gauge"].poll() is not None and "daily" in (ROOT / "gauge.log").read_text():
    verdict(False, "the node refuses the pattern")
days = [f"2027-01-0{day},{day}.5" for day in (1, 2, 3)]
for row in days:
    (LOGGER / "daily/rain.csv").write_text(f"date,rain\n{row}\n")
    settle()
lines, run = mirrored_rows("gauge/")
found = sum(row in lines for row in days)
verdict(
    found < 3 and not alerts("gauge") and not run.returncode and not run.stderr,
    f"get -r exits {run.returncode} with {found} of 3 days, and says {run.stderr}; the alerts are {list(alerts('gauge'))}",
)
