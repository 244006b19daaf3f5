"""Every archive loses its disk. The gateway, which has restarted, sends its own copy again, but without keys. `sync`
exits 0, though the file cannot be read, and is not copied, until an admin brings the recovery phrase. That breaks P5,
P6 and P19.

Right: the file reads, as it does if the gateway has not restarted (--control).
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
until(
    lambda: (
        gauge.may("sync", "--timeout", "10s") and any(it.count("held") or "keys_lost" in it.alerts() for it in mesh.A)
    ),
    "it is not sent again",
)
within(20, lambda: gauge.may("sync", "--timeout", "10s") and all(it.count("held") for it in mesh.A))
sync, read = gauge.may("sync"), mesh.ada.may("get", saved)
verdict(
    read.out != b"1.42",
    f"sync exits {sync.rc}; get: {said(read)}; copies {sum(it.count('held') for it in mesh.A)}; alerts {gauge.alerts()} {mesh.A[0].alerts()}",
)
