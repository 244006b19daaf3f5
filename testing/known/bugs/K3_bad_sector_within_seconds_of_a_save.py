"""A running gateway confirms a `put`, and loses power within ten seconds. A sector of that file is then bad. It has no parity yet, so it is lost.
That breaks B16.

Right: the object arrives all the same.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
gauge, radio, picture = mesh.gauge, Firewall([mesh.gauge], []), os.urandom(1_000_000)
saved = gauge.start().put("river.raw", picture)
gauge.stop(signal.SIGKILL)
FAULT and overwrite(next(gauge.dir.glob("data/outbox/large-*")), 500_000, os.urandom(4096), keeps_parity=True)
radio.allow(mesh.A)
sync, read = gauge.may("sync"), mesh.ada.may("get", "--stale", saved)
verdict(read.out != picture, f"sync exits {sync.rc}; get exits {read.rc}")
