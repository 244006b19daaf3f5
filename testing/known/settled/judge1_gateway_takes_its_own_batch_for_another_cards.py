"""A gateway has files of several priorities on their way to a paused archive when a laptop is removed. So it signs them
again for another archive. Later it is shown the first batch, takes that for another card's, and begins a new era. Reads
then warn that it "was removed, wiped or copied" before it had sent a file that is only held back. That breaks P20.

The cause is in `Flights::maker_of` (crates/sync/src/publisher/shown.rs). Once an outbox has let an object go, only the
last batch that carried it counts as this disk's.

Right: no warning, as with no removal (--control).
"""
# Play: 12 s, race

import signal

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, expect, said, verdict

with Mesh() as mesh:
    (gauge,), (slow, *others) = mesh.usual(archives=4), mesh.archives
    laptops, firewall = mesh.enrol("analyst", [f"laptop-{n}" for n in range(5)]), Firewall()
    firewall.guard(gauge)
    for line in 'priority-high = ["alarm*"]', 'priority-low = ["debug*"]', 'hold-back = ["clip*"]':
        gauge.configure(line)
    gauge.start()
    for laptop in laptops:
        firewall.allow([slow])
        gauge.put("earlier", b"1.41", "--wait")
        slow.send(signal.SIGSTOP)
        for kind in "clip", "alarm", "debug", "level":
            gauge.put(f"{kind}-{laptop.name}", b"1.42")
        if FAULT:
            mesh.admin.call("remove", laptop.name, "--yes", "--sync-timeout", "1s")
        firewall.allow(others)
        gauge.call("sync", "--allow-held-back")
        slow.send(signal.SIGCONT)
        mesh.settle()
        for _ in range(3):
            gauge.call("sync", "--allow-held-back")
            gauge.put("later", b"1.43", "--wait")
        read = mesh.admin.call("get", f"gauge/level-{laptops[0].name}", check=False)
        expect(not read.stderr, f"the read gave {said(read)}")
    verdict(True, "", is_race=True)
