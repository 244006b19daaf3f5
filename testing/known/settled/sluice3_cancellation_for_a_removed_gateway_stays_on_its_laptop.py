"""An order that was cancelled while its gateway was left out is carried out, once the laptop is put back from a backup.

An admin sends a bad program, restates the roster without the gateway, and cancels the order. The command says that the
cancellation "is sent at the next `blindmesh sync`", and that `sync` exits 0. But it is never sent. Her laptop is later put back
from a backup, and syncs. When a restatement brings the gateway back, that loads the program. It breaks P133, B14 and B15.

The cause: `PostOffice::post` (sync/src/orders/post_office.rs) keeps the cancellation of an order to a removed gateway only in
that laptop's `lapsed`. Archives would set it aside, as they do one that came before the removal, but are never given it.

Right: the archives keep it, and the order is not carried out. So it is if she cancels before the restatement (--control).
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
ada, gauge, loaded, program = mesh.ada, mesh.gauge, mesh.root / "loaded", mesh.root / "logger.cr1"
restate = lambda how: ada("recover", "restate", how, "gauge", "--yes", data=mesh.phrase.read_bytes())
gauge.configure(f"on-receive = 'touch {loaded}'")
gauge("sync"), program.write_text("bad")
order = ada.j("send", "gauge", program)[0]["order"]
backup = ada.image()

FAULT and restate("--without")
ada("orders", "--cancel", order), mesh.settle()
FAULT or restate("--without")
mesh.settle()
ada.restore(backup), mesh.settle()
restate("--keep"), mesh.settle()
for _ in range(3):
    ada("sync"), gauge("sync")
verdict(loaded.exists(), f"the program was loaded: {loaded.exists()}; the order is {ada.j('orders')[0]['state']}")
