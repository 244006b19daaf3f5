"""A hostile archive says that a dark one had objects which never existed. That raises `below_three`, and the alert stands
after the liar has been removed, until the dark archive returns or is removed too.

Right: all that a liar said ends with its removal. Hearsay would have to be kept and passed on under its teller's name.
"""

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts, out, syncs_until
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    seized, dark, witness = mesh.archives[:3]
    gauge.put("level.csv", b"1.42\n", "--wait")
    until(lambda: witness.status()["copies"][5] == 1, "the file does not spread")
    dark.stop()
    liar = Seized(seized)
    until(lambda: "holders_dark" in alerts(witness), "the archive is not missed")

    def is_alarmed():
        for line in liar.to_archives():
            line.say("Stranded", id_of(dark), [[id_of(gauge), [[2, 3, None, bytes(32)]]]])
        return "below_three" in alerts(witness)

    if FAULT:
        until(is_alarmed, "the lie raises no alarm")
    mesh.admin.call("remove", seized.name, "--force", "--yes")
    liar.end()
    syncs_until(mesh.admin, lambda: seized.name in out(witness), "the removal does not spread")
    verdict(within(15, lambda: "below_three" not in alerts(witness)), "`below_three` outlasts the liar's removal")
