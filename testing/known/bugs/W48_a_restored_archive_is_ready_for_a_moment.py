"""Two of four archives are put back from images, and reach only each other. Then their links to the other two return.
From the first of those two's list until its heartbeat, `status` says `ready`, though it knows of objects that it lacks.
Then it goes back to `catching_up`.

Right: it is `catching_up` until it has fetched what the archives that it counts in its quorum have claimed.
"""

import os
import signal

from ..links import Firewall
from ..mesh import Mesh, held, image, put_many, restore
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    restored, sound = mesh.archives[:2], mesh.archives[2:]
    for archive in mesh.archives:
        archive.stop()
    near, far = Firewall(mesh.archives).guard(*restored), Firewall(mesh.archives).guard(*sound)
    images = [image(archive) for archive in restored]
    for archive in mesh.archives:
        archive.start()
    put_many(gauge, {f"photos/{number}": os.urandom(100_000) for number in range(12)}, "--wait")
    until(lambda: all(held(archive) == 12 for archive in mesh.archives), "the photos do not spread")

    print("Two archives are put back, and at first reach only each other.")
    for archive, copy in zip(restored, images):
        archive.stop(signal.SIGKILL)
        if FAULT:
            restore(archive, copy)
    near.allow(restored)
    far.allow(sound)
    for archive in restored:
        archive.start()
    until(lambda: restored[0].status()["holders"]["live"] == 2, "they do not meet")
    for link in near, far:
        link.delay_s = 0.5
        link.allow(mesh.archives)

    def is_ready():
        global status
        status = restored[0].status()
        return status["state"] == "ready"

    until(is_ready, "it never catches up")
    count = status["objects"]["held"]
    verdict(count == 12, f"it says `ready`, and holds {count} of 12 replicated objects", is_race=True)
