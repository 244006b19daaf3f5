"""A log and its `.gz` copy are both listed for good, with no warning, if the gateway stops after the first look that
sees the copy.

The logger adds two rows, rotates its log and compresses it, while the gateway is off. The gateway starts, and is
stopped cleanly two seconds later, as on a weak battery. Its one look has noted that the log is gone, but has not yet
seen the copy hold still. At the next start the log no longer counts as lately gone, so the copy is saved as a new file,
and the log's rows are there twice.

That breaks the rule that the copy is saved only for `xz -7` or over 2 MiB unsaved and P58. Right: each row once, or a
warning. With --control the gateway runs for three more looks before it is stopped.
"""

# Play: 30 s, race

import gzip

from _mesh import *


def add(text):
    with open(LOGGER / "level.csv", "a") as file:
        file.write(text)


mesh()
start("gauge", "--watch", LOGGER)
for first in (0, 50):
    add(csv(first, 50))
    settle(0)
stop("gauge")
add(csv(100, 2))
(LOGGER / "level.csv").rename(LOGGER / "level.csv.1")
add(csv(102, 3))
subprocess.run(["gzip", LOGGER / "level.csv.1"], check=True)
time.sleep(3)

start("gauge", "--watch", LOGGER)
time.sleep(2 if FAULT else 17)
stop("gauge")
start("gauge", "--watch", LOGGER)
for _ in range(3):
    settle(5)

get = bm("ada", "get", "-r", "gauge/", "-o", ROOT / "copy", check=False)
files = sorted(path for path in (ROOT / "copy").rglob("level*"))
rows = [row for path in files for row in (gzip.open if path.suffix == ".gz" else open)(path, "rb")]
verdict(
    len(rows) > len(set(rows)) and get.returncode == 0 and not get.stderr,
    f"get -r exited {get.returncode}, said {get.stderr.decode()[:200]!r}, and gave {len(rows)} rows for 105, in {[path.name for path in files]}",
)
