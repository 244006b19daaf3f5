"""One seized archive among five tells a laptop of a run that does not exist, at every station, and never answers when asked for it.

Every read waits for it, one after another, and no audit ends that. Right: it is routed around, as if it said that it lacked the run (--control).
"""

import time

from ..hostile import Seized
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

RUNS, BATCHES = 5, 6


class Liar(Seized):
    def on_Query(self, line, number, query, *_):
        if query[0] == RUNS:
            nothing = [[producer, []] for producer in query[1][0]]
            runs = [[id_of(gauge), [2**61, 2**61 + 1, None, bytes(32)]]]
            line.say("Reply", number, [RUNS, [nothing, True, False, None, runs]])
        elif query[0] != BATCHES or not FAULT:
            super().on_Query(line, number, query)
        else:
            in_background(self.chatter, line)

    def chatter(self, line):
        while True:
            time.sleep(1)
            line.say("Unreachable", [])


with Mesh() as mesh:
    (gauge,) = mesh.usual(5)
    gauge.put("level", b"1.42", "--wait")
    liar = Liar(mesh.archives[0])
    mesh.admin.start()
    began = time.monotonic()
    read = mesh.read("gauge/level")
    took = time.monotonic() - began
    verdict(took < 20, f"a read takes {took:.0f} s, and gives {said(read)}", is_race=True)
