"""A file has reached one archive, which the others cannot reach, but the laptop can. A `get` with the laptop's node stopped
gives the version before, with no warning, since that archive has not yet told it what it holds. That breaks P31 and P45.

Right: the later version, or a warning, as on a laptop that has been running (--control).
"""

# Play: 20 s, race

from _known import *

walls = []
mesh = Mesh(5, prepare=lambda it: walls.extend([Firewall(it.A[:1], it.A), Firewall(it.A[1:], it.A)]))
# A gateway sends a batch to a lone archive only while its last check of the roster, made there, still holds.
Firewall([mesh.gauge], mesh.A[:1])
gauge = mesh.gauge.start()
gauge.put("level.txt", b"old", "--wait")
mesh.spread()
walls[0].allow(mesh.A[:1])
walls[1].allow(mesh.A[1:])
gauge.put("level.txt", b"new")
gauge.put("alarm.txt", b"flood")
until(lambda: gauge.may("sync", "--timeout", "3s") and mesh.A[0].count("held") == 3, "the archive does not get it", 120)
FAULT or mesh.ada.start()("sync")


def read():
    """The one holder is a little further away than the others."""
    mesh.A[0].p.send_signal(signal.SIGSTOP)
    threading.Timer(0.5, mesh.A[0].p.send_signal, [signal.SIGCONT]).start()
    run = mesh.ada.may("get", "gauge/level.txt")
    time.sleep(0.6)
    return run


reads = [read() for _ in range(5)]
old = [it for it in reads if is_silent(it) and it.out != b"new"]
verdict(old, f"{len(old)} of 5 reads give the older version with no warning")
