"""Three archives start together, and every message between them takes 2.5 s, as when they are short of processors. Each
pair dials each other at once. Each then takes the other's dial for a newer one, and closes its own, so both are lost.

That breaks P113 and B4. Right: each pair keeps one connection, as it does with messages that take 0.5 s (--control).
"""

# Play: 90 s, race

import time

from ..links import Link
from ..mesh import Mesh
from ..outcome import FAULT, verdict


class Counting(Link):
    dials = 0

    def _serve(self, near):
        self.dials += 1
        super()._serve(near)


with Mesh() as mesh:
    mesh.usual(archives=3)
    line = Counting(delay_s=2.5 if FAULT else 0.5).guard(*mesh.archives)
    for archive in mesh.archives:
        archive.stop()
    for archive in mesh.archives:
        archive.start()
    time.sleep(30)
    first = line.dials
    time.sleep(45)
    verdict(line.dials == first, f"{first} dials in the first 30 s, and {line.dials - first} in the next 45")
