"""A file has reached one archive, which the others cannot reach, but the laptop can. `ls` leaves it out, and `get`
gives the version before, with no warning, though a read by its id finds it. That breaks P31 ("has reached the
archives").

Right: it is listed, as on a laptop that keeps the catalog (--control), or the commands warn.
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
lone = gauge.put("alarm.txt", b"flood")
until(lambda: gauge.may("sync", "--timeout", "3s") and mesh.A[0].count("held") == 3, "the archive does not get it", 120)
FAULT or mesh.ada.configure('keep = "catalog"')
mesh.ada.start()("sync")
ls, read, pin = (
    mesh.ada.may("ls", "gauge/"),
    mesh.ada.may("get", "gauge/level.txt"),
    mesh.ada.may("pin", "gauge/", "--json"),
)
verdict(
    is_silent(ls) and b"alarm" not in ls.out,
    f"ls has it: {b'alarm' in ls.out}, stderr {ls.err!r}; get: {said(read)}; pin: {pin.out} {pin.err!r}; by id: {said(mesh.ada.may('get', lone))}",
)
