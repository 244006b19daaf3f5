"""A logger's housekeeping packs a month of daily logs into one file: `gzip -c 2027-01-*.csv > 2027-01.csv.gz && rm
2027-01-*.csv`. The gateway sees that the packed file begins with the first day's log, and takes all the other days for
that log's unsaved rows. So it adds them to the first day's file and renames that, while the other days stay listed too.
Every row but the first day's is then listed twice, with exit 0 and no warning, and the first day's name is "not found".
The packed file itself is not saved.

That breaks P58 and the rule of each row once, P59 (never a splice).

Right: the CSV files together have each row once, or the read warns. With --control each day is packed on its own.
"""

# Play: 20 s, race

from collections import Counter

from _mesh import *

mesh()
start("gauge", "--watch", LOGGER, "--watch-interval", "300ms", "--watch-gather-for", "0s")
for step in range(6):
    with open(LOGGER / f"2027-01-0{step // 2 + 1}.csv", "a") as log:
        log.write(csv(100 * step, 100))
    settle(0.7)
subprocess.run(
    "gzip -c 2027-01-*.csv > 2027-01.csv.gz && rm 2027-01-*.csv" if FAULT else "gzip 2027-01-*.csv",
    shell=True,
    cwd=LOGGER,
    check=True,
)
settle(8)
folder = ROOT / "copy"
run = bm("ada", "get", "-r", "gauge/*.csv", "-o", folder, check=False)
files = sorted(folder.rglob("*.csv"))
times = Counter(Counter(row for file in files for row in file.read_text().splitlines()).values())
first = bm("ada", "get", "gauge/2027-01-01.csv", check=False)
verdict(
    times != {1: 600} and not run.returncode and not run.stderr,
    f"of 600 rows, {times[1]} are listed once and {times[2]} twice, in {[it.name for it in files]}; get -r exits {run.returncode} and says {run.stderr.decode()!r}; "
    f"get of the first day exits {first.returncode}",
)
