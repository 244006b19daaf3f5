"""The likely cause of seed 1587 of testing/together, without the race. The same object reaches the mesh in two batches
(there by radio and courier, here by two couriers' files). An archive that has one, and has yet to fetch the other,
counts the other archives' claims for nothing, even for the history before the fork. It raises `below_three` at once for
the gateway's whole history, which is on all four archives. That breaks "a healthy mesh raises no alarm".

Right: no alert, and at most the newest objects are counted.
"""

import os
import subprocess
import time

from ..links import Link
from ..mesh import Mesh, free_address, held
from ..outcome import FAULT, race, until, verdict

HISTORY = 20

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    # A home server on a thin line.
    attic = mesh.node("attic")
    (mesh.root / "attic.request").write_text(
        attic.lines("request", "--role", "archive", "--name", "attic")[0]["request"]
    )
    mesh.admin.call("admit", "--role", "archive", "--out", mesh.root / "attic.ticket", mesh.root / "attic.request")
    mesh.admin.call("sync")
    attic.call("join", mesh.root / "attic.ticket")
    line = Link()
    attic.start("--proxy", line.url, "--uplink", "200kbit")
    for number in range(HISTORY):
        gauge.put(f"{number}.csv", b"1.42\n", "--wait")
    until(lambda: attic.status()["copies"][4] == HISTORY, "the history does not spread")

    line.rate = line.down = 25_000
    gauge.start("--proxy", f"socks5://{free_address()}")
    gauge.put("photo.jpg", os.urandom(150_000))
    gauge.call("export", mesh.root / "first.courier")
    gauge.put("level.csv", b"1.57\n")
    gauge.call("export", mesh.root / "second.courier")
    mesh.archives[0].call("import", mesh.root / "first.courier")
    stick = mesh.root / ("second.courier" if FAULT else "first.courier")
    importing = subprocess.Popen(attic.command("import", stick), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    seen, start = [], time.monotonic()
    while time.monotonic() - start < 12:
        seen += [
            (round(time.monotonic() - start, 1), alert["message"])
            for alert in attic.status()["alerts"]
            if alert["code"] == "below_three"
        ]
        time.sleep(0.1)
    importing.kill()
    importing.wait()
    race(all(held(archive) > HISTORY for archive in mesh.archives), "the other archives lack something")
    print(seen[:1], seen[-1:])
    verdict(not seen, "`below_three` for a history that is on four archives", is_race=True)
