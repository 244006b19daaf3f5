"""`get -r '*/level.csv'` leaves the rotated log short for good, and never says so, if its last rows arrive after the
rotation.

A logger empties level.csv each month. The month's last rows are bulky, so the new file's first row overtakes them on
the radio. A run in that time renames its copy to level~KEY.csv, with no warning. The rows then arrive, but that name
is outside the pattern, so no later run completes the copy or names it. This is client9 again, behind a backlog.

It breaks P42 and Q186. The cause is in cli/src/commands/get. `Pass::move_copy` offers the new name for one pass
only, and `Source::trace` passes over each copy whose name the pattern does not match. Right: a later run completes
the copy that it made, or names it. With --control no run falls within the backlog.
"""

# Play: 20 s, race

import random
import time

from _gate import Station
from _mesh import FAULT, ROOT, bm, csv, mesh, radio, status, verdict, within


def mirror():
    return bm("ada", "get", "-r", "*/level.csv", "-o", ROOT / "mirror", check=False)


mesh()
proxy, link = radio(20, 200_000)
gauge = Station("gauge", "--watch-gather-for", "0s").start("--proxy", proxy)
gauge.add("level.csv", csv(0, 100))
gauge.sync()
mirror()

link("down")
gauge.add("level.csv", "".join(f"{csv(n, 1).strip()},{random.randbytes(200).hex()}\n" for n in range(100, 5000)))
within(60, lambda: status("gauge")["objects"]["unreplicated"])
time.sleep(1)
(gauge / "level.csv").write_text(csv(5000, 2))
time.sleep(3)
link("up")
within(60, lambda: gauge.get("level.csv")[0] == csv(5000, 2).encode())
runs = [mirror()] if FAULT else []
gauge.stop()
gauge.start().sync()

runs += [mirror(), mirror()]
copies = {path.name: path.stat().st_size for path in (ROOT / "mirror/gauge").iterdir()}
said = [run.stderr for run in runs if run.stderr or run.returncode]
verdict(copies != dict(gauge.names()) and not said, f"the mirror has {copies}, and ls {gauge.names()}; warnings: {said}")
