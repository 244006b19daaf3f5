"""A gateway's `sync` sometimes exits 0 without an order that three archives had before it began, if it also brings a
removal.

With --control nothing is removed.
"""

# Play: 20 s, race

from _keys import *

ada, archives = mesh()
gauge, *spares = enrol(ada, "gateway", [Node("gauge")] + [Node(f"spare-{n}") for n in range(30)])
gauge("sync")
missed = 0
for spare in spares:
    if FAULT:
        ada("remove", spare.name, "--yes")
    (ROOT / f"{spare.name}.cr1").write_text("BeginProg")
    assert ada.j("send", "gauge", ROOT / f"{spare.name}.cr1")[0]["synced"]
    gauge("sync")
    missed += not (gauge.dir / f"inbox/{spare.name}.cr1").exists()
    gauge("sync")
verdict(missed, f"{missed} of {len(spares)} syncs left the order behind")
