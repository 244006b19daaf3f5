"""One archive of three is off while an admin's laptop is removed. It comes back and reaches neither other, so it has
not caught up. It still gives the removed laptop the keys of a file that it had never read. That breaks B15 and P81.

Right: it gives none, as to an analyst that is no admin (--control).
"""

# Play: 5 s, race

from _known import *

mesh = Mesh()
ben, late = mesh.analyst("ben", *["--admin"] * FAULT), mesh.A[0]
mesh.gauge.put("level.txt", b"secret", "--wait")
mesh.spread()
late.stop()
mesh.ada("remove", "ben", "--yes", "--not-stolen", "--sync-timeout", "5s")
until(lambda: all("ben" in it.removed() for it in mesh.A[1:]), "the removal does not spread")
for archive in mesh.A[1:]:
    archive.stop()
late.start()
opens = within(25, lambda: ben.may("get", "--stale", "gauge/level.txt").out == b"secret")
verdict(opens, f"the removed laptop reads from an archive that is {late.status()['state']}: {opens}")
