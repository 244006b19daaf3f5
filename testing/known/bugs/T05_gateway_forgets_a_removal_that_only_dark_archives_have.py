"""A gateway takes a laptop's removal from two archives, and its card is then put back from an image, which leaves it as
a card that refused the write does. After the start it can reach only the three archives that are parted from those
two. It publishes to them, and the removed laptop reads that. That breaks "once a publisher has seen a removal, nothing
that it publishes afterwards can be decrypted by the removed machine".

Right: it publishes nothing until it has the removal again. The journal shows that no rule can bring that about, since
the gateway cannot tell this from two archives that are gone for good.
"""

from ..links import Firewall
from ..mesh import Mesh, image, out, restore, syncs_until
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    (gauge,), (ben,), ada = mesh.usual(archives=5), mesh.enrol("analyst", ["ben"]), mesh.admin
    aware, unaware = mesh.archives[:2], mesh.archives[2:]
    gauge.put("before.csv", b"1.42\n", "--wait")
    syncs_until(ben, lambda: ben.call("get", "gauge/before.csv", check=False).stdout, "the laptop cannot read")
    radio = Firewall(aware)
    radio.guard(gauge)
    Firewall(aware).guard(*aware, ada)
    Firewall(unaware).guard(*unaware, ben)
    for archive in mesh.archives:
        archive.restart()
    card = image(gauge)
    ada.call("remove", "ben", "--yes", "--sync-timeout", "1s")
    syncs_until(ada, lambda: all("ben" in out(it) for it in aware), "the removal does not spread")
    syncs_until(gauge, lambda: "ben" in out(gauge), "the gateway does not hear of the removal")
    if FAULT:
        restore(gauge, card)

    radio.allow(unaware)
    gauge.put("after.csv", b"secret\n")
    gauge.start()
    is_read = within(60, lambda: ben.call("get", "--stale", "gauge/after.csv", check=False).stdout == b"secret\n")
    verdict(not is_read, "the removed laptop reads what was published after the gateway had seen its removal")
