"""An archive goes without a large object, and all that its station saves later, for minutes beside four fast archives that have them.

It began to fetch the object from an archive whose line then carries 16 kB/s. It asks no other for that station's data for
over four minutes, and then turns the others' copies down while the slow one keeps up 4 kB/s. No alert is raised (fleet1).
Right: it has everything within a minute of reaching the fast archives, or says that it is behind (P19, B4, P98).
With --control that line is fast.
"""
# Play: 100 s, race
import os
import time

from testing.fleet.links import Pace
from testing.fleet.streams import StreamLinks

from ..mesh import Mesh, alerts, held
from ..outcome import FAULT, until, verdict, within

links = StreamLinks()
with Mesh() as mesh:
    archives = []
    for number in range(6):
        mesh.host = links.add(name := f"archive-{number}")
        archives += mesh.enrol("archive", [name], "--sync-timeout", "0s")
        archives[-1].configure(f'proxy = "{links.settings(name)["proxy"]}"')
    [gauge], mesh.archives = mesh.enrol("gateway", ["gauge"], "--sync-timeout", "0s"), archives
    slow, late, *fast = archives
    for node in [*archives, gauge]:
        node.start()
    mesh.settle()
    gauge.put("first.txt", b"first", "--wait")
    links.cut("all", [late.name], None, "reset")
    links.cut("fast", [late.name], [it.name for it in fast], "reset")
    late.send(19)  # SIGSTOP, so that the gateway does not upload here.
    gauge.put("film.bin", os.urandom(17_500_000), "--wait")
    until(lambda: all(held(it) == 2 for it in [slow, *fast]), "the object does not spread")
    late.send(18)

    links.slow(slow.name, up=Pace(16_000 if FAULT else None))
    links.mend("all")
    received = late.status()["link"]["received"]
    until(lambda: late.status()["link"]["received"] > received + 150_000, "the fetch does not begin")
    links.mend("fast")
    gauge.put("photo.bin", os.urandom(200_000), "--wait")
    began, has_all = time.monotonic(), lambda: held(late) == 3
    is_right = within(float(os.environ.get("PATIENCE", 60)), has_all) or alerts(late) or late.status()["state"] != "ready"
    print(f"after {time.monotonic() - began:.0f} s:", [held(it) for it in archives], late.status()["holders"], late.status()["state"], alerts(late))
    why = f"it holds {held(late)} of 3 objects, and is ready with no alert"
    links.close()
    verdict(is_right, why)
