"""A laptop has listed a batch, and loses its link before it has fetched the seal. Then every copy is lost, and the
operator runs `write-off`, as the alert says. From then on `get` gives the version before, with exit 0 and no word.
KNOWN-LIMITS.md: "After `write-off`, `get` and `get -r` warn of a file that is not proved to be later than the loss".

Right would be that warning. With `--control` the laptop had opened the batch.
"""

import shutil

from ..links import Link
from ..mesh import Mesh, alerts
from ..outcome import FAULT, is_honest, said, until, verdict

with Mesh() as mesh:
    ada, (gauge,) = mesh.admin, mesh.usual()
    gauge.put("level.csv", b"monday\n", "--wait")
    ada.call("sync")
    for archive in mesh.archives:
        archive.stop()
        shutil.copytree(archive.dir / "data", archive.dir / "image")
        archive.start()
    gauge.put("level.csv", b"tuesday\n", "--wait")
    link = Link(delay_s=0.5)
    ada.start("--proxy", link.url)
    digest = mesh.archives[0].status()["objects"]["digest"]
    until(lambda: ada.status()["objects"]["digest"] == digest, "the laptop does not list the batch")
    if not FAULT:
        ada.call("sync")
    link.cut()
    ada.stop()

    for archive in mesh.archives:
        archive.stop()
        shutil.rmtree(archive.dir / "data")
        (archive.dir / "image").rename(archive.dir / "data")
    for archive in mesh.archives:
        archive.start()
    ada.start()
    until(lambda: "below_three" in alerts(ada), "the loss is not noticed")
    print("get, before:", said(ada.call("get", "gauge/level.csv", check=False)))
    print(ada.call("write-off").stdout.decode().strip())
    run = ada.call("get", "gauge/level.csv", check=False)
    print("get, after:", said(run))
    verdict(
        is_honest(run, b"tuesday\n"),
        "an older version is given with exit 0 and no warning, though the laptop knows that a later save was lost",
        is_race=True,
    )
