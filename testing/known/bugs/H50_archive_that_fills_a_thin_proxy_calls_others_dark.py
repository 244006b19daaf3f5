"""An archive reaches the others through a proxy with a thin line, and has much to send. It cannot see what the proxy
has yet to pass on, so its pings wait behind its own bytes. It hangs up on healthy archives, and calls them dark. That
breaks "a healthy mesh raises no alarm".

Right: it raises no `holders_dark`.
"""

import os

from ..links import Firewall, Link
from ..mesh import Mesh, alerts, put_many
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    (gauge,), (thin, *others), line = mesh.usual(archives=4), mesh.archives, Link()
    Firewall(others).guard(*others)
    line.guard(thin)
    for archive in mesh.archives:
        archive.stop()
    for archive in mesh.archives:
        archive.start()
    mesh.settle()
    put_many(gauge, [(f"{number}.jpg", os.urandom(200_000)) for number in range(15)])
    gauge.call("export", mesh.root / "courier")
    line.rate = 6_000 if FAULT else None
    thin.call("import", "--timeout", "2s", mesh.root / "courier", check=False)
    verdict(not within(60, lambda: "holders_dark" in alerts(thin)), "it calls healthy archives dark")
