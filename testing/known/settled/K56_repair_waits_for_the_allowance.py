"""A replicated file has lost two of its three holders. Five archives are live, but its gateway's allowance is used up,
so the file stays at one copy. That breaks P12 and P19.

Right: it is repaired, as it is within the allowance (--control).
"""

# Play: 85 s, race

from _known import *

mesh = Mesh(5)
for archive in mesh.A[3:]:
    archive.stop()
mesh.gauge.start().put("flood.jpg", os.urandom(12_000_000), "--wait")
mesh.gauge.stop()
FAULT and mesh.ada("allow", "1MB", "gauge")
mesh.A[0].p.send_signal(signal.SIGSTOP)
for archive in mesh.A[1:3]:
    archive.wipe()
for archive in mesh.A[1:]:
    archive.start()
time.sleep(3)
mesh.A[0].p.send_signal(signal.SIGCONT)
copies = lambda: sum(it.count("held") for it in mesh.A)
within(75, lambda: copies() >= 3)
verdict(copies() < 3, f"the file has {copies()} copies on five live archives; alerts {mesh.A[1].alerts()}")
