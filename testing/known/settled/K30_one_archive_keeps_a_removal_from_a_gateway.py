"""A laptop's removal is announced, but one archive keeps away from it, and cuts a running gateway off from all the others.
The gateway's check of the roster lasts 90 s, though the gateway goes on saving. The removed laptop reads nothing that is saved
after that, and all is replicated once the gateway reaches the others. That is P80.

With --control the gateway reaches the other archives instead.
"""

# Play: 170 s, steady

from _known import *

BOUND = 90
mesh = Mesh(5)
ben, liar, others = mesh.analyst("ben"), mesh.A[0], mesh.A[1:]
radio, its_line, their_line = (Firewall(nodes, mesh.A) for nodes in ([mesh.gauge], [liar, ben], [mesh.ada, *others]))
for archive in mesh.A:
    archive.restart()
mesh.settle()
mesh.gauge.start().put("first.txt", b"1.41", "--wait")
mesh.spread()

radio.allow([liar] if FAULT else others), its_line.allow([liar]), their_line.allow(others)
removal = mesh.ada.j("remove", "ben", "--trust-nothing", "--yes", "--sync-timeout", "60s")[0]
assert removal["announced"], "the removal is not announced"
ends_at = time.monotonic() + BOUND
while (left := ends_at - time.monotonic()) > 0:
    mesh.gauge.put("meanwhile.txt", b"%f" % left)
    time.sleep(min(left, 20))
mesh.gauge.put("level.txt", b"secret")
opens = within(60, lambda: ben.may("get", "--stale", "gauge/level.txt").out == b"secret")
if not opens:
    radio.allow(others)
    mesh.gauge.put("last.txt", b"1.43", "--wait")
    assert mesh.ada("get", "gauge/level.txt").out == b"secret"
verdict(opens, f"the removed laptop reads what was saved {BOUND} s after its removal was announced: {opens}")
