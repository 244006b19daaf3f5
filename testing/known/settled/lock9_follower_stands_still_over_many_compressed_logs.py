"""A gateway is given a folder with 1,500 small compressed logs, and a follower then prints no new row of any station for minutes.

For each of those it lists the whole station again and compares it with up to 1,024 others, so the time grows as the square of their
number. That breaks Q191 in effect. The cause is `Heads::repeats_in` in cli/src/commands/tail/packed.rs, which calls `listed_beside` for every file.
Right: one listing serves all the files that have come together. With --control the logs are plain.
"""

# Play: 70 s, race

import gzip

from _known import *

DAYS = 1500
mesh = Mesh()
(weir,) = mesh.enrol("gateway", ["weir"])
mesh.settle()
mesh.ada.start()
for day in range(DAYS):
    text = b"time,n,a,b\n" + rows(10 * day, 10 * day + 9)
    (mesh.logger / f"{day}.csv{'.gz' * FAULT}").write_bytes(gzip.compress(text) if FAULT else text)
mesh.gauge.watch(mesh.logger)
until(lambda: mesh.gauge.settle(2) and len(mesh.ada.j("ls", "--names", "gauge/")) == DAYS, "the logs are not saved")
out = mesh.root / "rows"
spawn(mesh.ada.command("tail", "--follow", "--all", "*/*"), stdout=out.open("wb"), stderr=sp.DEVNULL)
time.sleep(2)
weir.put("now.csv", b"the latest row\n", "--wait")
began = time.monotonic()
has_come = within(45, lambda: b"the latest row" in out.read_bytes())
verdict(not has_come, f"after {time.monotonic() - began:.0f} s, the weir's row has {'' if has_come else 'not '}come")
