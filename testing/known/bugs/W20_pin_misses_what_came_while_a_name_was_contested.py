"""Two admins admit two gateways under one name, and `keep` gives it back to the first. A pin of that station passed
over all that arrived meanwhile, under the suffixed name, and never looks again. `pin` and `sync` exit 0 with no
warning, and with no link those files cannot be read. That breaks "keeps a prefix readable with no link, and returns
once it is all here".

Right: the pin starts over when a station is renamed.
"""

from ..contest import contest
from ..mesh import Mesh, go_offline
from ..outcome import FAULT, said, setup, verdict

with Mesh() as mesh:
    admin = mesh.admin
    mesh.usual(gateways=("weir",))
    (second,) = mesh.enrol("analyst", ["second"], "--admin")
    admin.call("sync")
    second.call("sync")
    (gauge,) = mesh.enrol("gateway", ["gauge"])
    gauge.put("before.csv", b"1", "--wait")
    admin.call("pin", "gauge/")
    if FAULT:
        contest(mesh, second, "gauge")
    gauge.put("meanwhile.csv", b"2", "--wait")
    admin.call("sync")
    if FAULT:
        names = [line["name"] for line in admin.lines("ls", "--names")]
        setup("gauge/meanwhile.csv" not in names, "the name is not contested")
        admin.call("keep", names[0].split("/")[0], "--yes")
    admin.call("sync")
    setup(admin.call("get", "gauge/meanwhile.csv").stdout == b"2", "the file cannot be read with a link")
    pin = admin.call("pin", "gauge/", "--json", check=False)
    go_offline(mesh, admin)
    get = admin.call("get", "--stale", "gauge/meanwhile.csv", check=False)
    print(f"pin: {said(pin)}\nget: exit {get.returncode}, {get.stdout}, {get.stderr[-170:]}")
    verdict(pin.returncode or pin.stderr or get.stdout == b"2", "the pin was said to be whole, and cannot be read")
