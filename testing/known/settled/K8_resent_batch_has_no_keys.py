"""Every archive loses its disk. The gateway, which has restarted, sends its own copy again, but has no keys for it: P70 forbids
that. `sync` once exited 0, though the file could not be read.

Right: `sync` exits with 3 and the gateway has an alert, until an admin brings the recovery phrase. Then the file reads, and
`sync` succeeds. If the gateway has not restarted (--control), the file reads at once.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh()
gauge = mesh.gauge.start()
saved = gauge.put("level.txt", b"1.42", "--wait")
FAULT and gauge.restart()
for archive in mesh.A:
    archive.wipe()
for archive in mesh.A:
    archive.start()
mesh.settle()
sync, alerts = gauge.may("sync"), gauge.alerts()
is_told = sync.rc == 3 and "write-off" in sync.err and "below_three" in alerts and mesh.ada.may("get", saved).rc == 3
if FAULT:
    mesh.ada("recover", "keys", "--phrase-file", mesh.phrase)
is_back = within(60, lambda: gauge.may("sync").rc == 0 and mesh.ada.may("get", saved).out == b"1.42")
verdict(
    is_told != FAULT or not is_back,
    f"sync: {said(sync)}; alerts {alerts}; with the phrase it reads, and sync succeeds: {is_back}",
)
