"""A laptop's removal is announced, but one archive keeps away from it, and cuts a running gateway off from all the others.
The gateway's check of the roster lasts 90 s, and the removed laptop reads what is saved in that time.

Right: it reads nothing that is saved after its removal was announced, as P80 first said. With --control the gateway reaches the other archives instead.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh(5)
ben, liar, others = mesh.analyst("ben"), mesh.A[0], mesh.A[1:]
radio, its_line, their_line = (Firewall(nodes, mesh.A) for nodes in ([mesh.gauge], [liar, ben], [mesh.ada, *others]))
for archive in mesh.A:
    archive.restart()
mesh.settle()
mesh.gauge.start().put("first.txt", b"1.41", "--wait")
mesh.spread()


def sends_to_the_liar():
    """A new connection would need a new check, so the gateway must have chosen that archive already."""
    radio.allow(mesh.A), mesh.gauge.restart(), mesh.gauge.put("second.txt", b"1.42", "--wait")
    radio.allow([liar])
    return mesh.gauge.may("put", "--wait", "--name", "third.txt", "-", data=b"1.43", limit=2, may_hang=True).rc == 0


until(sends_to_the_liar, "the gateway never chooses it", 120)
radio.allow([liar] if FAULT else others), its_line.allow([liar]), their_line.allow(others)
removal = mesh.ada.j("remove", "ben", "--trust-nothing", "--yes", "--sync-timeout", "60s")[0]
assert removal["announced"], "the removal is not announced"
mesh.gauge.put("level.txt", b"secret")
opens = within(20, lambda: ben.may("get", "--stale", "gauge/level.txt").out == b"secret")
verdict(opens, f"the removed laptop reads what was saved after its removal was announced: {opens}")
