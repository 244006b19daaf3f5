"""One seized archive among five says that it has lost something far ahead in a gateway's log. Reads of that station warn, and S3 refuses
them, until it is removed. That breaks P14 (a lying archive is routed around).

Right: S3 serves the file, as it does if that archive only says that it has nothing (--control).
"""

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict, within
from ..s3 import s3_get, start_s3

RUNS = 5


class Liar(Seized):
    def on_Query(self, line, number, query, *_):
        if query[0] != RUNS:
            return super().on_Query(line, number, query)
        nothing = [[producer, []] for producer in query[1][0]]
        lacks = [[id_of(gauge), [10**6, 10**6 + 1]]] if FAULT else None
        line.say("Reply", number, [RUNS, [nothing, True, False, None, None, lacks]])


with Mesh() as mesh:
    (gauge,) = mesh.usual(5)
    gauge.put("level", b"1.42", "--wait")
    liar = Liar(mesh.archives[0])
    s3 = start_s3(mesh.admin)
    is_refused = within(120 if FAULT else 20, lambda: s3_get(s3, "gauge/level")[0] == 409)
    verdict(not is_refused, f"S3 refuses, and get gives {said(mesh.read('gauge/level'))}")
