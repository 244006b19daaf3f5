"""A guest's invitation has ended, but the clocks of the admin's laptop and the archives are a day slow. The guest sets
its own back, and reads what a gateway with a right clock saved afterwards. It breaks P29.

Right: it reads nothing new, as it does if only its own clock is slow (--control).
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
end = int(time.time()) + 15
until_end = "--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end))
(guest,) = mesh.enrol("guest", ["guest"], "--stations", "gauge", *until_end)
mesh.settle()
for node in [guest, *[mesh.ada, *mesh.A] * FAULT]:
    node.env = clock("-1d")
    node.p and node.restart()
time.sleep(max(0, end + 1 - time.time()))
mesh.gauge.put("level.txt", b"secret", "--wait")
mesh.ada("sync")
read = guest.may("get", "gauge/level.txt")
verdict(read.out == b"secret", f"the guest's read gives {said(read)}")
