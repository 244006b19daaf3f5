"""One hostile archive sends one `Reports` message, in which every gateway has lost objects. Honest archives pass it on
and save it, and every read by name exits 3. Removing the liar does not end that, nor does a restart, for any gateway
that is offline, as they are for days. The error's only cure, `write-off`, accepts a loss that never was.
THREAT_MODEL.md knows of it for one gateway. It breaks that page's "slows, and can hold up `sync`", and the code's own
"reports are hearsay: no promise rests on them".

Right: a report of a loss stops reads only if its gateway signed it.
"""

import time

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict, within

with Mesh() as mesh:
    gateways = mesh.usual(archives=4, gateways=("ford", "weir"))
    for gateway in gateways:
        gateway.put("level.csv", b"1.42\n", "--wait")
    liar = Seized(mesh.archives[0])
    until(lambda: len(liar.to_archives()) == 3, "the honest archives do not dial")
    if FAULT:
        saved_lost, stamp_ms = 1 << 1, 1 << 43
        liar.to_archives()[0].say(
            "Reports", [[id_of(gateway), [saved_lost, None, 0, 0], 0, stamp_ms] for gateway in gateways]
        )
        within(60, lambda: all("gateway_saved_lost" in alerts(it) for it in mesh.archives[1:]))
    time.sleep(5)
    liar.end()
    mesh.admin.call("remove", "archive-0", "--yes")
    for archive in mesh.archives[1:]:
        archive.restart()
    until(
        lambda: all(it.status()["state"] == "ready" for it in mesh.archives[1:]), "the honest archives do not catch up"
    )
    reads = [mesh.admin.call("get", f"{gateway.name}/level.csv", check=False) for gateway in gateways]
    for read in reads:
        print(said(read))
    verdict(all(read.returncode == 0 for read in reads), "a removed archive's word still stops every station's reads")
