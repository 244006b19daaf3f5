"""Two hostile archives claim one more object of a gateway, and each answers the `Want` for it with a large parcel, one
byte a second. An archive asks beside one such answer, but not beside two, so it fetches nothing more of that gateway.

Right: lost copies are replaced, however many archives drip. (--control: the liars answer with nothing.)
"""

import os
import signal
import time

from ..hostile import Seized
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, held
from ..outcome import FAULT, race, verdict, within
from ..wire import BULK


class Liar(Seized):
    def claims(self):
        return {id_of(gauge): [[1, 2, None, bytes(32)]]}

    def on_Want(self, line, want, *_):
        in_background(self.drip, line) if FAULT else super().on_Want(line, want)

    def drip(self, line):
        dripped.add((self, line.peer))
        line.say("Offer", BULK, [1, [os.urandom(32), 1 << 20]], 0, id_of(gauge))
        while True:
            line.data(BULK, b"x")
            time.sleep(1)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=6)
    honest, dripped = mesh.archives[2:], set()
    for archive in mesh.archives[:2]:
        Liar(archive)
    race(not FAULT or within(90, lambda: len(dripped) == 2 * len(honest)), "not all have asked both liars")
    gauge.put("level.csv", b"1.42\n", "--wait")
    holders = lambda: [archive for archive in honest if archive.process and held(archive)]
    holders()[0].stop(signal.SIGKILL)
    verdict(within(60, lambda: len(holders()) == 3), "two archives that drip have stopped repair", is_race=True)
