"""`export` never ends, and prints nothing, while a watched log grows by some megabytes a second.

Since the fix of yard9, `Pack::serve` (cli/src/commands/courier.rs) waits for a look with no bound. `Asked::answer`
(frontends/src/watch/asked.rs) ends no look while the tracker has a backlog, and starts its wait afresh each round. `sync` has
a timeout for that, and sends what is saved meanwhile. `export` has neither, even with `--up-to`, so the visitor carries nothing,
not even what was saved long before. That breaks P113 (every wait has a bound).

Right: after a bounded wait it writes the file, says that there may be more, and exits 3. With --control the log is slow.
"""

# Play: 35 s, race

from _known import *

mesh = Mesh()
gauge, block = mesh.gauge, noise(1_000_000 if FAULT else 1000)
gauge("sync")
Firewall([gauge], [])
gauge.start("--watch", mesh.logger).put("report.txt", b"saved long ago")


def log():
    for second in range(300):
        append(mesh.logger / "samples.log", block.replace(b"\n", b",%d\n" % second))
        time.sleep(0.2)


background(log)
time.sleep(2)
try:
    export = gauge.may("export", "--offline", "--up-to", "1MB", mesh.root / "out", limit=30)
except sp.TimeoutExpired:
    verdict(True, "export has written nothing after 30 s")
verdict(False, f"export: {said(export)}")
