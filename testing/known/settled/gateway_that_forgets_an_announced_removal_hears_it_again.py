"""A laptop is removed while the admin reaches two archives of five, and is told that this is not announced. Once a
third has it, it is. A gateway whose card is then put back reaches the three that were cut off with the laptop, and
publishes nothing that the laptop opens.
"""

from ..links import Firewall
from ..mesh import Mesh, image, out, restore, syncs_until
from ..outcome import expect, until, verdict

with Mesh() as mesh:
    (gauge,), (ben,), ada = mesh.usual(archives=5), mesh.enrol("analyst", ["ben"]), mesh.admin
    aware, (third, *unaware) = mesh.archives[:2], mesh.archives[2:]
    gauge.put("before.csv", b"1.42\n", "--wait")
    syncs_until(ben, lambda: ben.call("get", "gauge/before.csv", check=False).stdout, "the laptop cannot read")
    radio, admins, thiefs = Firewall(aware), Firewall(aware), Firewall(unaware)
    radio.guard(gauge)
    admins.guard(*aware, ada)
    Firewall().guard(third)
    thiefs.guard(*unaware, ben)
    for archive in mesh.archives:
        archive.restart()
    card = image(gauge)
    (removal,) = ada.lines("remove", "ben", "--yes", "--not-stolen")
    expect(removal["announced"] is False, "two of five pass for a quorum")
    admins.allow([*aware, third])
    syncs_until(ada, lambda: all("ben" in out(it) for it in [*aware, third]), "the removal does not spread")
    syncs_until(gauge, lambda: "ben" in out(gauge), "the gateway does not hear of the removal")
    restore(gauge, card)

    radio.allow([third, *unaware])
    gauge.put("after.csv", b"secret\n")
    gauge.start()
    until(lambda: "ben" in out(gauge), "the gateway does not hear of it again")
    gauge.call("sync", "--timeout", "20s", check=False)
    run = ben.call("get", "--stale", "gauge/after.csv", check=False)
    verdict(run.stdout != b"secret\n", "the removed laptop reads what was published after its removal was announced")
