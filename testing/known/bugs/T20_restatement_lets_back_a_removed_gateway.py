"""One admin removes a stolen gateway. Its own laptop is then lost, and another admin, who has not heard of that
removal, restates the roster without it. The gateway is a member again, and what its thief saves reads as trusted. That
breaks "a restatement brings back no removed machine unasked".

Right: the gateway stays out until an admin decides.
"""

from ..links import Link
from ..mesh import Mesh, out, restate, syncs_until
from ..outcome import FAULT, said, verdict, within

with Mesh() as mesh:
    (gauge,), (ben,), ada, link = mesh.usual(), mesh.enrol("analyst", ["ben"], "--admin"), mesh.admin, Link()
    gauge.put("level.csv", b"1.42\n", "--wait")
    link.guard(ada)
    ben.call("remove", "gauge", "--yes")
    syncs_until(ben, lambda: all("gauge" in out(it) for it in mesh.archives), "the removal does not spread")
    if FAULT:
        link.cut()
    # An admin who has heard of the removal is asked about it.
    restate(ada, "--without", "ben", *([] if FAULT else ["--without", "gauge"]))
    link.up = True
    syncs_until(ada, lambda: all("ben" in out(it) for it in mesh.archives), "the restatement does not spread")

    gauge.put("level.csv", b"9.99\n")
    gauge.start()
    is_taken = within(60, lambda: mesh.read("gauge/level.csv").stdout == b"9.99\n")
    run = mesh.read("gauge/level.csv")
    verdict(not is_taken, f"the machines that are out are {out(ada)}, and a read gives {said(run)}")
