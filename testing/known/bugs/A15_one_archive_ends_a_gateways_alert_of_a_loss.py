"""A gateway signs that it has lost an object, and goes offline. A hostile archive makes up a later visit, at which all was well.
Reads still know of the loss, but `gateway_saved_lost` ends everywhere until the gateway's next visit.

Right: the alert stands. (--control: the archive says nothing.)
"""

import os

from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within
from ..wire import dial

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    liar, honest = mesh.archives[:2]
    gauge.put("level.csv", b"1.42", "--wait")
    gauge.put("level.csv", os.urandom(8_000))
    with open(max((gauge.dir / "data/outbox").glob("0*")), "r+b") as log:
        log.seek(-1_500, os.SEEK_END)
        log.write(bytes(16))
    gauge.call("sync", check=False)
    until(lambda: "gateway_saved_lost" in alerts(honest), "the loss is not reported")
    liar.stop()
    line = dial(liar, honest)
    if FAULT:
        line.say("Reports", [[id_of(gauge), None, 0, 1 << 43]])
    has_ended = within(20, lambda: "gateway_saved_lost" not in alerts(honest))
    verdict(not has_ended, "one archive's word has ended the alert")
