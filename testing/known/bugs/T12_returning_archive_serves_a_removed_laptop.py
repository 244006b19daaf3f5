"""In a mesh of three archives, one is off while a laptop is removed and the others erase the old seals. It comes back,
and reaches neither. It gives the removed laptop seals and ciphertext. That breaks "a node that comes back with an old
disk catches up before it answers". But it has the same evidence if those two are dead, and "one or two dark archives
cost no answer".

Right, by the first of those: it gives out no seal or rewrap until its roster counts as fresh.
"""

from ..links import Firewall
from ..mesh import Mesh, held, out
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,), (ben,), ada = mesh.usual(archives=3), mesh.enrol("analyst", ["ben"]), mesh.admin
    late, others = mesh.archives[0], mesh.archives[1:]
    for node in (ada, ben):
        node.call("sync")
    gauge.put("level.csv", b"1.42\n", "--wait")
    until(lambda: held(late) == 1, "the file does not spread")
    late.call("sync")
    for archive in mesh.archives:
        archive.stop()
    Firewall(others).guard(*others, ada)
    for archive in others:
        archive.start("--retire-after", "1s")
    ada.start()
    ada.call("remove", "ben", "--yes")
    until(
        lambda: all("ben" in out(it) and it.status()["access"] == {"to_rewrap": 0, "to_erase": 0} for it in others),
        "the old seals are not erased",
    )

    print(
        "The laptop, which has never read that file, is removed, and its seals are erased. The third archive is back."
    )
    Firewall([] if FAULT else others).guard(late)
    late.start()
    if not FAULT:
        late.call("sync")
    Firewall([late]).guard(ben)
    is_read = within(30, lambda: ben.call("get", "--stale", "gauge/level.csv", check=False).stdout == b"1.42\n")
    verdict(not is_read, f"the removed laptop reads from an archive that is {late.status()['state']}")
