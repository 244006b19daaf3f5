"""Five archives of eight are upgraded when a laptop is removed. `remove` exits 0. The other three are running and in
reach, but never hear. A gateway of the earlier release goes on sending them data, which the removed laptop reads. That
breaks B9, P76 and P79.

Right: the removal reaches them, or `remove` fails and names them.
"""

# Play: 35 s, race

from _known import *

mesh = Mesh(8, program=old("090a275"))
gauge, ben = mesh.gauge, mesh.analyst("ben")
gauge.put("before.txt", b"1", "--wait")
until(lambda: ben.may("get", "gauge/before.txt").out, "the laptop cannot read")
if FAULT:
    for node in [mesh.ada, *mesh.A[3:]]:
        node.program = BIN
        node.p and node.restart()
removal = mesh.ada.may("remove", "ben", "--yes", "--sync-timeout", "10s", *["--not-stolen"] * FAULT)
if removal.rc:
    verdict(False, f"remove refuses: {said(removal)}")
gauge.start()
for _ in range(3):
    gauge.may("sync", "--timeout", "10s")
secret = gauge.put("after.txt", b"secret")
opens = within(40, lambda: gauge.may("sync", "--timeout", "5s") and ben.may("get", "--stale", secret).out == b"secret")
verdict(
    opens,
    f"remove exits 0, ending {(removal.out + removal.stderr)[-330:]}; the removed laptop reads later data: {opens}",
)
