"""A gateway's card was put back, so its log has two sides, and both were replicated. Two of the second side's three holders
are wiped. Five archives are live, but the gateway's allowance is used up, so that side stays at one copy.

It is what the fix of K56 leaves, and breaks P12 and P19. Right: it is repaired, as it is within the allowance
(--control).
"""

# Play: 70 s, race

from _known import *

mesh = Mesh(5)
gauge = mesh.gauge
gauge.put("level.txt", b"1.42", "--wait")
card = gauge.image()
gauge.put("level.txt", b"1.43", "--wait")
mesh.spread()
for archive in mesh.A[3:]:
    archive.stop()
gauge.restore(card)
gauge.configure('priority-normal = ["*"]')
gauge.put("flood.jpg", os.urandom(12_000_000))
gauge.start()("sync")
gauge.stop()
FAULT and mesh.ada("allow", "1MB", "gauge")
mesh.A[0].p.send_signal(signal.SIGSTOP)
for archive in mesh.A[1:3]:
    archive.wipe()
for archive in mesh.A[1:]:
    archive.start()
time.sleep(3)
mesh.A[0].p.send_signal(signal.SIGCONT)
copies = lambda: sum(it.count("held") == 3 for it in mesh.A)
within(60, lambda: copies() >= 3)
verdict(copies() < 3, f"the file has {copies()} copies on five live archives; alerts {mesh.A[1].alerts()}")
