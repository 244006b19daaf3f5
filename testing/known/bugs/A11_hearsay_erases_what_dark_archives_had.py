"""An honest archive remembers what only dark archives have, and raises `below_three` for it. One `Stranded` from a
hostile archive, with a run that covers all positions and is too long to be kept, replaces that memory with nothing: the
alert ends, and the object is no longer counted. Hearsay is meant only ever to add. That breaks the brief's guard
against "objects can drop below three live copies without anyone noticing".

Right: hearsay never takes away what was heard first hand, and a malformed run is dropped before it is compared.
"""

import signal

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, alerts
from ..outcome import FAULT, until, verdict, within


class Brief(Seized):
    """Stands in for an honest holder that gives its true list, and goes dark before it has served anything."""

    def claims(self):
        return liar.true_list

    def on_Want(self, *_):
        pass


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=5)
    seized, witness, holders = mesh.archives[0], mesh.archives[1], mesh.archives[2:]
    seized.stop()
    witness.stop()
    gauge.put("level.csv", b"1.42\n", "--wait")
    liar = Seized(seized)
    until(lambda: liar.true_list, "the holders give no list")
    for holder in holders:
        holder.stop(signal.SIGKILL)
    holder = Brief(holders[0])
    witness.start()
    until(lambda: witness.status()["objects"]["below_three"] == 1, "the claim is not heard")
    holder.end()
    until(lambda: "below_three" in alerts(witness), "the alarm is not raised")
    until(lambda: any(line.peer == id_of(witness) for line in liar.to_archives()), "the witness does not dial")
    if FAULT:
        liar.lines[id_of(witness)].say("Stranded", id_of(holders[0]), [[id_of(gauge), [[0, 2**63, None, bytes(32)]]]])
    within(30, lambda: "below_three" not in alerts(witness))
    print(alerts(witness), witness.status()["objects"])
    verdict("below_three" in alerts(witness), "one message has ended the alarm for an object that has no live copy")
