"""`remove` takes the last archive that has an address, with no `--force` and no warning, and the whole mesh stops for
good.

One rented archive has an address, and three home servers only dial. The rented one is retired with `remove
--not-stolen`. That exits 0, though no machine can then reach any archive: nothing is replicated or read. The removal
cannot be undone, and admitting another archive with an address does not help, since no home server and no gateway can
hear of it. Each needs a visit with a courier's file.

That breaks `remove --help` (only `--force` goes ahead "if no quorum would be left") and P27. Right would be to refuse.
With --control the new archive with an address is admitted first.
"""

# Play: 40 s, race

from _core import *

ada = found()
archives = [rented] = enrol(ada, "archive", ["rented"])
for home in [Node(f"home{n}") for n in range(3)]:
    request = home("request", "--role", "archive", "--name", home).out
    ada("admit", "--role", "archive", "--sync-timeout", "0s", "--out", f"{home.dir}.ticket", "-", data=request)
    home("join", f"{home.dir}.ticket")
    archives = archives + [home]
[gauge] = enrol(ada, "gateway", ["gauge"])
settle(ada, [it.start() for it in archives])
assert within(30, lambda: gauge.may_put("level.csv", b"1.42", "--wait").rc == 0)
assert within(30, lambda: all(it.status()["objects"]["held"] for it in archives))
if not FAULT:
    settle(ada, archives + [enrol(ada, "archive", ["new"])[0].start()])

for _ in range(3):  # The hand-over of the last admission may have to end first.
    if (removal := ada("remove", "rented", "--yes", "--not-stolen", ok=False)).rc == 0:
        rented.stop()
        break
if FAULT:
    enrol(ada, "archive", ["new"])[0].start()
within(25, lambda: ada("get", "gauge/level.csv", ok=False).rc == 0)
read = ada("get", "gauge/level.csv", ok=False)
verdict(
    read.out != b"1.42",
    f"remove exits {removal.rc}; with every remaining archive running, get exits {read.rc}: {read.err[-230:]!r}",
)
