"""A new gateway with `--disk-budget` works with archives of release 2e17df333. One sector of its record of what is confirmed goes bad.
From then on every `sync` and `put --wait` exits 3, and says that too few archives are in reach, though all answer and every file reads.
With --courier there is no damage: the gateway is served by a courier, and never drops a copy for its budget. That breaks P20 and Q125.

Right: `sync` exits 0, and the budget is kept but for one trip, as with new archives (--control), or an old gateway (--old).
"""

# Play: 30 s, steady

from _known import *

OLD = old("2e17df333")
mesh = Mesh(program=OLD if FAULT else BIN)
ada, gauge = mesh.ada, mesh.gauge
ada.program = gauge.program = OLD if "--old" in sys.argv else BIN
gauge.configure('disk_budget = "1MB"')

if "--courier" in sys.argv:
    outward, inward = mesh.root / "outward", mesh.root / "inward"
    gauge("sync")
    gauge.configure('proxy = "socks5://127.0.0.1:1"')
    for trip in range(8):
        gauge.put(f"picture-{trip}.jpg", os.urandom(1_200_000))
        ada.may("sync"), ada("export", outward)
        gauge("import", outward), gauge("export", inward, "--offline")
        ada("import", inward)
    verdict(gauge.held() > 5, f"after 8 trips, the gateway keeps {gauge.held()} copies of 1.2 MB on a budget of 1 MB")

gauge.start()
for number in range(5):
    gauge.put(f"picture-{number}.jpg", os.urandom(1_200_000), "--wait")
until(lambda: gauge.held() < 3, "the gateway drops nothing")
gauge.stop()
overwrite(gauge.dir / "data/files/unannounced", 0, bytes(512))
gauge.start()
is_well = within(20, lambda: gauge.may("sync").rc == 0, pause=2)
verdict(not is_well, f"a later put --wait: {said(gauge.may_put('level.txt', b'1.41', '--wait'))}")
