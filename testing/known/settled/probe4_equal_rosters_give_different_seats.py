"""Two machines with the same records, and the same digest, disagree for good on who has a seat.

Two admins retire one archive while they cannot hear of each other, and one of them has its will. Each machine judges a will as it
arrives, so the heir has the seat only on those that got the will before the other removal. That breaks B5, B17 and P86.
A gateway's start counts the seats. Here they are seen through `without_heirs` of `remove --dry-run`.

Right: both laptops say the same of the heir, as they do if only one admin retires the archive (--control).
"""

# Play: 15 s, steady

import os
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, out  # noqa: E402
from ..outcome import FAULT, until, verdict  # noqa: E402

with Mesh() as mesh:
    mesh.usual(archives=7)
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    (heir,) = mesh.enrol("archive", ["heir"])
    heir.start()
    mesh.archives.append(heir)
    mesh.settle()
    ben.call("sync")
    laptops, old, will = [mesh.admin, ben], mesh.archives[0], mesh.root / "will"
    will.write_bytes(old.call("retire", "--heir", "heir").stdout)

    for archive in mesh.archives:
        archive.stop()
    removal = ["remove", old.name, "--not-stolen", "--yes", "--force", "--sync-timeout", "0s"]
    mesh.admin.call(*removal, "--will", will)
    if FAULT:
        ben.call(*removal)
    for archive in mesh.archives[1:]:
        archive.start()

    def have_one_roster():
        syncs = [laptop.call("sync", check=False).returncode for laptop in laptops]
        return syncs == [0, 0] and len({it.status()["roster"]["digest"] for it in laptops}) == 1 and out(ben) == [old.name]

    until(have_one_roster, "the rosters do not converge")
    seated = {it.name: it.lines("remove", "heir", "--not-stolen", "--dry-run")[0]["without_heirs"] == ["heir"] for it in laptops}
    verdict(len(set(seated.values())) == 1, f"the digests are equal. Whether the heir has a seat: {seated}")
