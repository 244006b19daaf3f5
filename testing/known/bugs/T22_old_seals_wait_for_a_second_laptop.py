"""A laptop is removed, and the only laptop that is opened afterwards is not an admin's. It does the rewrap, and the
archives say "0 to rewrap". But they erase nothing on its word alone, so the seals that the removed laptop can open
outlast `--retire-after`, until any second laptop syncs. That breaks "after the rewrap and retire-after, the removed
laptop with an honest archive's whole disk opens nothing".

Right: those seals are closed to the removed laptop, and a garbage rewrap still costs the members no key.
"""

from ..mesh import Mesh, out
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,), ada, file = mesh.usual(), mesh.admin, mesh.root / "file"
    mesh.enrol("analyst", ["stolen"])
    (ben,) = mesh.enrol("analyst", ["ben"], *([] if FAULT else ["--admin"]))
    gauge.put("level.csv", b"1.42\n", "--wait")
    for archive in mesh.archives:
        archive.stop()
    ada.call("remove", "stolen", "--yes", "--sync-timeout", "0s")
    ada.call("export", file)
    for archive in mesh.archives:
        archive.start("--retire-after", "1s")
    mesh.archives[0].call("import", file)
    until(lambda: all(out(it) == ["stolen"] for it in mesh.archives), "the removal does not spread")

    ben.start()
    access = lambda: [archive.status()["access"] for archive in mesh.archives]
    until(lambda: all(it["to_rewrap"] == 0 for it in access()), "the rewrap does not end")
    is_erased = within(20, lambda: all(it["to_erase"] == 0 for it in access()))
    verdict(is_erased, f"the old seals are still there: {access()}")
