"""One of three archives is cut off from the other two, and a laptop reaches only that one. On the other side an admin takes it
for dead, removes it, and admits a fourth, and a gateway's writes are replicated there. The laptop counts two dark
archives, says that nothing replicated is missing, and gives the older version, "not found", and S3 200 and 404.

Right: a refusal, or a warning that the newest data may be missing.
"""

from ..links import Firewall
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict
from ..s3 import s3_get, start_s3

with Mesh() as mesh:
    (gauge,), (ben,), ada = mesh.usual(archives=3), mesh.enrol("analyst", ["ben"]), mesh.admin
    lone, others = mesh.archives[0], mesh.archives[1:]
    gauge.put("level.csv", b"old\n", "--wait")
    ben.call("sync")
    for archive in mesh.archives:
        archive.stop()
    far, near = Firewall(mesh.archives), Firewall(mesh.archives)
    far.guard(*others, ada, gauge), near.guard(lone, ben)
    for archive in mesh.archives:
        archive.start()
    for archive in mesh.archives:
        archive.call("sync")
    s3 = start_s3(ben)
    ben.call("sync")

    print("The network splits. The larger side gets a new archive.")
    if FAULT:
        far.allow(others), near.allow([lone])
    (new,) = mesh.enrol("archive", ["archive-3"])
    far.allow([*others, new] + ([] if FAULT else [lone]))
    near.allow([lone] + ([] if FAULT else [*others, new]))
    far.guard(new)
    new.start()
    ada.call("sync")
    ada.call("remove", lone.name, "--yes", "--force")
    gauge.put("level.csv", b"new\n", "--wait")
    gauge.put("rain.csv", b"rain\n", "--wait")
    ben.call("sync", check=False)
    level, rain = (ben.call("get", f"gauge/{name}", check=False) for name in ("level.csv", "rain.csv"))
    by_s3 = [s3_get(s3, f"gauge/{name}") for name in ("level.csv", "rain.csv")]
    print(level, rain, by_s3, sep="\n")
    is_wrong = rain.returncode == 1 or by_s3[0][:2] == (200, b"old\n") or by_s3[1][0] == 404
    verdict(not is_wrong, f"S3 gives {by_s3[0][:2]} and {by_s3[1][0]}, and a replicated name gives {said(rain)}")
