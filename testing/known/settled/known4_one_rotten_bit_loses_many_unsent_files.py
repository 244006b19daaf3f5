"""A gateway with no link saves twenty similar files, each under its own name. One bit then flips in the first on its
card. All twenty are lost for good, since the later ones were saved as deltas. That breaks P9 and P22: rot "costs only
the damaged records".

Right: the other nineteen arrive, as they do with --no-compress, which makes no deltas (--control).
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
gauge, table, files = mesh.gauge, bytearray(os.urandom(300_000)), {}
radio = Firewall([gauge], [])
gauge.watch(mesh.logger, *["--no-compress"] * (not FAULT))
for day in range(20):
    table[50_000 + day * 1000 : 50_100 + day * 1000] = os.urandom(100)
    files[f"day-{day}.bin"] = bytes(table)
    assert gauge.deliver(mesh.logger / f"day-{day}.bin", table)
    if day == 0:
        first = max((gauge.dir / "data/outbox").iterdir(), key=lambda it: it.stat().st_size)
gauge.stop()
shutil.rmtree(mesh.logger)
flip(first, 150_000)
radio.allow(mesh.A)
sync = gauge.start().may("sync", "--timeout", "30s")
gauge.may("write-off"), gauge.may("sync", "--timeout", "30s")
arrived = sum(mesh.ada.may("get", "--stale", f"gauge/{name}").out == data for name, data in files.items())
verdict(
    arrived < 19,
    f"after one flipped bit, {arrived} of 20 saved files can be read; sync exits {sync.rc}, stderr {sync.err[:120]!r}",
)
