"""A hostile archive claims one more object of a gateway, and answers the `Want` for it with a large parcel, one byte a
second. Such a request never times out, and a producer has only one open, so no honest archive fetches anything of that
gateway again: lost copies are never replaced. THREAT_MODEL.md says that dripping puts repairs off "by 30 s", and the
README that lost copies are replaced without anyone's help.

Right: the request is given up, or others go on beside it. With `--control` the liar makes the same claim, and answers
with nothing.
"""

import os
import signal
import time

from ..hostile import Seized
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict, within
from ..wire import BULK


class Liar(Seized):
    def claims(self):
        return {id_of(gauge): [[1, 2, None, bytes(32)]]}

    def on_Want(self, line, want, *_):
        if FAULT:
            in_background(self.drip, line)
        else:
            super().on_Want(line, want)

    def drip(self, line):
        dripped.add(line.peer)
        line.say("Offer", BULK, [1, [os.urandom(32), 1 << 20]], 0, id_of(gauge))
        while True:
            line.data(BULK, b"x")
            time.sleep(1)


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    honest, dripped = mesh.archives[1:], set()
    Liar(mesh.archives[0])
    within(90 if FAULT else 15, lambda: len(dripped) == len(honest))
    id = gauge.put("level.csv", b"1.42\n", "--wait")
    copies = lambda: [it for it in honest if it.process and it.call("get", "--raw", id, check=False).returncode == 0]
    lost = copies()[0]
    lost.stop(signal.SIGKILL)
    began = time.monotonic()
    is_repaired = within(200, lambda: len(copies()) >= 3)
    print(
        f"{time.monotonic() - began:.0f} s after {lost.name} was lost, three honest archives run, and "
        f"{len(copies())} have the object"
    )
    print({it.name: alerts(it) for it in honest if it.process})
    verdict(
        is_repaired,
        "one archive that sends a byte a second has stopped all repair of a gateway's objects",
        is_race=True,
    )
