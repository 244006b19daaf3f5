"""An archive claims an object that it never serves, and is found out: `audit_failed` stands, and its copies stop
counting. A restart of the laptop that found it out ends the alert, though the liar has not changed.

Right: the verdict outlasts a restart.
"""

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within


class Liar(Seized):
    def claims(self):
        return {id_of(gauge): [[2, 3, None, bytes(32)]]}


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("level.csv", b"1.42\n", "--wait")
    witness, liar = mesh.admin, Liar(mesh.archives[0])
    witness.start()
    until(lambda: "audit_failed" in alerts(witness), "the liar is not found out")
    if FAULT:
        witness.restart()
    verdict(
        within(5, lambda: "audit_failed" in alerts(witness)),
        f"after a restart the alerts are {alerts(witness)}",
        is_race=True,
    )
