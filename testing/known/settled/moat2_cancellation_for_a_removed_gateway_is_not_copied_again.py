"""A cancelled order is carried out, if the archives' disks are replaced one by one while its gateway is left out.

An admin restates the roster without a gateway, cancels an order to it, and syncs. Each archive in turn gets an empty disk, and
catches up. Her laptop is put back from a backup. When a restatement brings the gateway back, that loads the program.
It is the rest of sluice3, and breaks P133 and P19.

The cause: `PostOffice::take_lapsed_cancellation` (sync/src/orders/post_office.rs) keeps it in `lapsed`, which is in no digest. So
archives never pass it on, and a laptop's `sync` does not ask whether three have it.

Right: the order is not carried out, as with archives that keep their disks (--control).
"""

# Play: 30 s, steady

from _known import *

mesh = Mesh()
ada, gauge, loaded, program = mesh.ada, mesh.gauge, mesh.root / "loaded", mesh.root / "logger.cr1"
restate = lambda how: ada("recover", "restate", how, "gauge", "--yes", data=mesh.phrase.read_bytes())
gauge.configure(f"on-receive = 'touch {loaded}'")
gauge("sync"), program.write_text("bad")
order = ada.j("send", "gauge", program)[0]["order"]
backup = ada.image()
restate("--without"), mesh.settle()
ada("orders", "--cancel", order), ada("sync")
for archive in mesh.A if FAULT else []:
    archive.wipe(), archive.start(), archive("sync")
ada.restore(backup), mesh.settle()
restate("--keep"), mesh.settle()
for _ in range(3):
    ada("sync"), gauge("sync")
verdict(loaded.exists(), f"the program was loaded: {loaded.exists()}; the order is {ada.j('orders')[0]['state']}")
