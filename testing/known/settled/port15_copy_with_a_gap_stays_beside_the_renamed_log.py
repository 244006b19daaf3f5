"""A copy that `get -r --stale` made without its gap stays in the mirror for good, unnamed, once the logger renames that
file.

During a backlog, an analyst takes today.csv as it is, as the refusal advises. The missing rows arrive, and the
logger renames the file to 04.csv. The next plain `get -r` fetches that, exits 0 and says nothing. But today.csv is
still there, so its rows are in the folder twice. With --folder the same befalls a copy that lies under
`NAME~folder`.

It breaks P42 and Q186. The cause is `Source::trace` in cli/src/commands/get/serve.rs. It knows a copy by its
fingerprint, its size and its path, but this one has the whole file's fingerprint and a smaller size, or a path that
is no name. The answer is `Whereabouts::Unknown`, of which nothing is said. Right: the copy is renamed, deleted or
named. With --control the first run comes after the backlog.
"""

# Play: 20 s, race

import random
import sys
import time

from _gate import Station
from _mesh import FAULT, ROOT, bm, csv, mesh, radio, verdict, within


def mirror(*flags):
    return bm("ada", "get", "-r", *flags, "gauge/", "-o", ROOT / "mirror", check=False)


mesh()
proxy, link = radio(20, 200_000)
gauge = Station("gauge", "--watch-gather-for", "0s").start("--proxy", proxy)
if FAULT and "--folder" in sys.argv:
    gauge.add("data", "a file that makes way for a folder\n")
    gauge.sync()
    mirror()
    (gauge / "data").unlink()
gauge.add("data/today.csv", csv(0, 100))
gauge.sync()

link("down")
gauge.add("data/today.csv", "".join(f"{csv(n, 1).strip()},{random.randbytes(200).hex()}\n" for n in range(100, 5000)))
time.sleep(3)
gauge.add("data/today.csv", csv(5000, 100))
time.sleep(2)
link("up")
within(60, lambda: gauge.get("data/today.csv")[1] == 3)
if FAULT and "--folder" not in sys.argv:
    mirror("--stale")
gauge.stop()
gauge.start().sync()
if not FAULT or "--folder" in sys.argv:
    mirror()
(gauge / "data/today.csv").rename(gauge / "data/04.csv")
gauge.sync()

run = mirror()
copies = {path.name: path.stat().st_size for path in (ROOT / "mirror").rglob("*.csv")}
verdict(len(copies) > 1 and b"today.csv" not in run.stderr, f"the mirror has {copies}; exit {run.returncode}, warnings {run.stderr}")
