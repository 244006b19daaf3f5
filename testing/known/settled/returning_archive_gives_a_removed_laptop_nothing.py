"""In a mesh of three archives, one is off while a laptop is removed and the others erase the old seals. It comes back,
and reaches neither. So it can make no certain read, and gives the removed laptop no seal.
"""

from ..links import Firewall
from ..mesh import Mesh, held, out
from ..outcome import until, verdict, within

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
    Firewall().guard(late)
    late.start()
    Firewall([late]).guard(ben)
    is_read = within(30, lambda: ben.call("get", "--stale", "gauge/level.csv", check=False).stdout == b"1.42\n")
    verdict(not is_read, f"the removed laptop reads from an archive that is {late.status()['state']}")
