"""A rotation by copy and truncation hides the last rotation's replicated rows, with no warning, while bulky files wait
for the link.

`level.csv` and `level.csv.1` are replicated. The logger copies the first over the second, a look comes, and it
truncates the first. The gateway has saved the copy, which says that the old `level.csv.1` stays listed. It then moves
`level.csv` onto that copy with an empty part, which says that the file before it is a mere version. The copy has low
priority, so readers get only the second word, and apply it to the old `level.csv.1`. `get -r` exits 0 with no warning
and without its rows.

That breaks P33 (a listing that gives no warning has every replicated write) and P60. Right: the rows stay listed, or
the read warns. With --control the logger renames the log instead.
"""

# Play: 25 s, race

from _lazy import *
from _mesh import *


def wide_rows(first, count):
    return "".join(f"{csv(n, 1).strip()},{random.Random(n).randbytes(20).hex()}\n" for n in range(first, first + count))


mesh()
start("gauge", *WATCH)
for name, first in ("level.csv.1", 0), ("level.csv.1", 2000), ("level.csv", 4000), ("level.csv", 6000):
    append(name, wide_rows(first, 2000))
    settle(0.3)
replicated, _ = mirrored_rows("gauge/level")
stop("gauge")

proxy, link = radio(20, 200_000)
link("down")
start("gauge", *WATCH, "--proxy", proxy)
put_many("pictures-1", 2, 2_000_000, wait=False)
time.sleep(1)
(shutil.copy if FAULT else os.rename)(LOGGER / "level.csv", LOGGER / "level.csv.1")
time.sleep(2)
(LOGGER / "level.csv").write_text(wide_rows(8000, 1))
time.sleep(2)
put_many("pictures-2", 2, 2_000_000, wait=False)
link("up")
bm("gauge", "sync", "--timeout", "8s", check=False)
link("down")

read, run = mirrored_rows("gauge/level")
missing = set(replicated) - set(read)
verdict(
    missing and run.returncode == 0 and not run.stderr,
    f"`get -r` lacks {len(missing)} of {len(replicated)} replicated rows ({said(run)})",
)
