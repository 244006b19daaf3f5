"""A gateway of an earlier build, which signs no report, tells one archive of a loss at the end of its log. Its card then dies, and that
archive is retired. Reads give the older version, and no longer warn.

Right: they still warn, as they do if another archive is retired (--control).
"""

from ..mesh import Mesh, alerts
from ..outcome import FAULT, is_honest, said, until, verdict
from ..wire import dial

SAVED_LOST = 1 << 1

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("level.csv", b"old\n", "--wait")
    line = dial(gauge, mesh.archives[0])
    line.say("Visit", None, [], 1_000, [SAVED_LOST, None, 0, 0])
    until(lambda: all("gateway_saved_lost" in alerts(it) for it in mesh.archives), "the loss is not passed on")
    until(lambda: mesh.read("gauge/level.csv").stderr, "reads do not warn")
    retired = mesh.archives[0 if FAULT else 1]
    mesh.admin.call("remove", retired.name, "--yes")
    retired.stop()
    mesh.settle()
    read = mesh.read("gauge/level.csv")
    verdict(is_honest(read, None), said(read))
