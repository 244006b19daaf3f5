"""Twenty gateways write as fast as they can, and a running laptop follows on a line of 12 kB a second. It calls healthy
archives dark, though bytes never stop arriving.

Right: it is only behind. (--control: the line is fast.)
"""

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict, within


def is_dark_after_more_writes():
    for gateway in gateways:
        gateway.put("level.csv", b"1.42\n")
    return "holders_dark" in alerts(mesh.admin)


with Mesh() as mesh:
    gateways = mesh.usual(archives=4, gateways=[f"gauge-{number}" for number in range(20)])
    Link(0.2, 12_000 if FAULT else None).guard(mesh.admin)
    for node in [mesh.admin, *gateways]:
        node.start()
    verdict(not within(60, is_dark_after_more_writes), "healthy archives are called dark", is_race=True)
