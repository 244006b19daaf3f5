"""A running laptop counts too few objects, and keeps another digest for good, once its link to each archive has been cut for a moment.

A gateway's card was once put back, so its log has a fork. While the laptop cannot dial an archive, it hears that one's
list through another, and forgets what it had been told of the fork. It is not told again when the link is back (last4).
Right: once all links are mended, the laptop has the archives' `objects.digest` and `objects.known` (P21, B4).
With --control no link is cut. With --restarts the archives are restarted in turn instead, as for an upgrade.
"""
# Play: 70 s, steady
import sys
import time

from testing.fleet.streams import StreamLinks

from ..mesh import Mesh, image, restore
from ..outcome import FAULT, until, verdict, within

links = StreamLinks()
with Mesh() as mesh:
    laptop, archives = mesh.admin, []
    for number in range(6):
        mesh.host = links.add(f"archive-{number}")
        archives += mesh.enrol("archive", [f"archive-{number}"], "--sync-timeout", "0s")
    [gauge], mesh.archives = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s"), archives
    links.add(laptop.name)
    laptop.configure(f'proxy = "{links.settings(laptop.name)["proxy"]}"')
    for archive in archives:
        archive.start()
    mesh.settle()
    gauge.put("first.txt", b"first", "--wait")
    backup = image(gauge)
    for side in "ab":
        restore(gauge, backup)
        for number in range(3):
            gauge.put(f"{side}{number}.txt", side.encode())
        gauge.call("sync")
    laptop.start()
    view = lambda node: tuple(node.status()["objects"][key] for key in ("known", "digest"))
    until(lambda: len({view(it) for it in [laptop, *archives]}) == 1 and view(laptop)[0] == 7, "the mesh does not converge")

    for pair in (archives[:2], archives[2:4], archives[4:]) if FAULT else ():
        if "--restarts" in sys.argv:
            [archive.stop() for archive in pair]
            time.sleep(10)
            [archive.start() for archive in pair]
            time.sleep(10)
        else:
            links.cut("cut", [laptop.name], [it.name for it in pair], "reset")
            time.sleep(6)
            links.mend("cut")
        laptop.call("sync")
        print(view(laptop))
    is_right = within(45, lambda: laptop.call("sync") and view(laptop) == view(archives[0]))
    links.close()
    verdict(is_right, f"the laptop has {view(laptop)} with the alerts {laptop.status()['alerts']}, and the archives {view(archives[0])}")
