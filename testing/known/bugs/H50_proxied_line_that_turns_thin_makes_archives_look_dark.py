"""An archive is sending to the others through a proxy, and its line turns thin in the midst of that. What it had sent
for the fast line lies in the proxy, and its pings wait behind it. It calls healthy archives dark. That breaks "a
healthy mesh raises no alarm".

Right: it raises no `holders_dark`.
"""

import os
import subprocess

from ..links import Firewall, Link
from ..mesh import Mesh, alerts, held, put_many
from ..outcome import FAULT, race, until, verdict, within

FILES = 100

with Mesh() as mesh:
    (gauge,), (thin, *others), line = mesh.usual(archives=4), mesh.archives, Link()
    Firewall(others).guard(*others)
    line.guard(thin)
    for archive in mesh.archives:
        archive.stop()
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    put_many(gauge, [(f"{number}.jpg", os.urandom(200_000)) for number in range(FILES)])
    gauge.call("export", mesh.root / "courier")
    line.rate = 1_000_000
    importing = thin.command("import", mesh.root / "courier")
    subprocess.Popen(importing, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: sum(map(held, others)) >= 10, "nothing spreads")
    race(sum(map(held, others)) < 2 * FILES, "the transfer has ended")
    if FAULT:
        line.rate = 2_000
    verdict(not within(60, lambda: "holders_dark" in alerts(thin)), "it calls healthy archives dark", is_race=True)
