"""A thief tells a gateway that the honest archives are out, and gives those 3.9 MB of junk. The operator restates the
roster. On a radio of 240 kbit/s that takes 130 s to hand over, but a call ends after 120 s, and what an "outsider" had
sent by then is thrown away. So the gateway never returns, and pays for 3.6 MB a call. That breaks "machines return by
themselves, so nobody has to visit a station": the revocation does not converge.

Right: a call goes on while the past of an awaited restatement is arriving, or what has arrived is kept.
"""

import os

from ..keys import Key, affinity, copy_of, id_of, plant, public, records_of, removal
from ..links import Firewall
from ..mesh import Mesh, Node, alerts, knows, out, restate, syncs_until
from ..outcome import FAULT, until, verdict, within

JUNK_BYTES, RATE = 3_900_000, 30_000


def grind(mesh, name, gateway):
    """Gives an archive that has yet to ask for admission the key, of 2,000, that this gateway likes best."""

    node = Node(mesh, name)
    node.call("request", "--role", "archive", "--name", name)
    (node.dir / "identity/machine.key").write_bytes(
        min((os.urandom(32) for _ in range(2000)), key=lambda seed: affinity(gateway, public(seed)))
    )


class Theft:
    """`tom`, an admin's laptop, is stolen. The thief admits three archives, with keys that the gateway prefers.

    Those talk only to the gateway. The gateway can reach all six archives, and the founder, `admin`, is honest."""

    def __init__(self, mesh):
        self.mesh = mesh
        self.honest = mesh.enrol("archive", ["north", "south", "east"])
        (self.gauge,), (self.tom,) = mesh.enrol("gateway", ["gauge"]), mesh.enrol("analyst", ["tom"], "--admin")
        self.ours = Firewall(self.honest).guard(mesh.admin, self.tom, *self.honest)
        for archive in self.honest:
            archive.start()
        for node in (mesh.admin, self.tom, self.gauge):
            node.call("sync")
        for name in ("x1", "x2", "x3"):
            grind(mesh, name, id_of(self.gauge))
        self.thiefs = mesh.enrol("archive", ["x1", "x2", "x3"], by=self.tom)

        syncs_until(self.tom, lambda: all(knows(it, "x3") for it in self.honest), "the admission does not spread")
        syncs_until(self.gauge, lambda: knows(self.gauge, "x3"), "the gateway does not hear of the admission")
        self.theirs = Firewall(self.thiefs).guard(self.tom, *self.thiefs)
        self.radio = Firewall(self.honest + self.thiefs).guard(self.gauge)
        for archive in self.thiefs:
            archive.start()

    def send(self, records, to):
        """Hands records to the honest archives or to the thief's, with the stolen laptop's key."""
        laptop = copy_of(self.tom, os.urandom(4).hex())
        plant(laptop, records)
        Firewall(to).guard(laptop)
        laptop.start()
        until(lambda: all(records[-1] in records_of(archive) for archive in to), "the thief's records do not arrive")
        laptop.stop()


with Mesh() as mesh:
    theft = Theft(mesh)
    gauge, key, before = theft.gauge, Key(theft.tom), records_of(theft.tom)
    theft.radio.allow(theft.thiefs)

    print("The thief removes the honest archives, and gives them that behind junk. The gateway gets it without.")
    lie = list(before)
    key.record(lie, key.heads(before), removal(*map(id_of, theft.honest)))
    theft.send(lie, theft.thiefs)
    syncs_until(gauge, lambda: "north" in out(gauge), "the gateway does not take the thief's removal")
    junk = list(before)
    key.junk(junk, key.heads(before), JUNK_BYTES if FAULT else 64_000)
    theft.send(junk, theft.honest)
    syncs_until(mesh.admin, lambda: junk[-1] in records_of(mesh.admin), "the admin does not get the junk")
    restate(
        mesh.admin, *[word for name in ("tom", "x1", "x2", "x3") for word in ("--without", name)], "--undo-removals"
    )
    until(lambda: all("tom" in out(it) for it in theft.honest), "the restatement does not spread")

    print("The thief's archives are switched off, and the gateway has its whole radio for one honest archive.")
    for archive in theft.thiefs:
        archive.stop()
    theft.radio.allow(theft.honest[:1])
    theft.radio.down, theft.radio.received = RATE, 0
    gauge.put("level.csv", b"1.42\n")
    gauge.start("--sync-interval", "1s")
    has_heard = within(275, lambda: "tom" in out(gauge))
    print(
        f"It has received {theft.radio.received:,} bytes from that archive, has {len(records_of(gauge))} of its "
        f"{len(records_of(theft.honest[0]))} records, and the alerts {alerts(gauge)}"
    )
    verdict(has_heard, "the restatement never arrives, though the gateway has paid for it more than once")
