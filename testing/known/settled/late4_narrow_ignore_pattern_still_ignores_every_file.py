"""`watch-ignore = "**/*, copy*"` ignores every file, in silence: the pattern is split at its comma, and `**/*` matches
everything.

At 3246982c it matched only names such as `level, copy.csv`. The fix of desk4 spares only a part that is all stars.
That breaks P58 and P98.

Right: the log is saved, as it is with "*, copy*" (--control), or there is an alert.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
(mesh.logger / "level.csv").write_bytes(rows(0, 9))
mesh.gauge.watch(mesh.logger, "--watch-ignore", "**/*, copy*" if FAULT else "*, copy*")
sync, alerts, read = mesh.gauge.settle(), mesh.gauge.alerts(), mesh.ada.may("get", "gauge/level.csv")
verdict(read.out != rows(0, 9) and not alerts, f"sync exits {sync.rc}; alerts {alerts}; get: {said(read)}")
