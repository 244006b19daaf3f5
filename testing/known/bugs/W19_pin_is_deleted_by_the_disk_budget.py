"""A laptop with `keep = "own"` and a disk budget pins a folder, and then saves files of its own. The budget deletes the
oldest segment, which has the batches of the pinned files. No alert stands, `pin` still counts them as kept, and with no
link they cannot be read. That breaks "keeps a prefix readable with no link".

Right: what is pinned stays readable. The control has no budget.
"""

import os

from ..mesh import Mesh, alerts, go_offline, put_many
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    (admin.dir / "config.toml").write_text('keep = "own"\n' + 'disk-budget = "20MB"\n' * FAULT)
    gauge.put("level.csv", b"1.42\n", "--wait")
    admin.start()
    admin.call("pin", "gauge/")
    oldest = min((admin.dir / "data/segments").iterdir())
    for day in range(5):
        put_many(admin, [(f"{day}/{i}.bin", os.urandom(200_000)) for i in range(40)])
        until(lambda: admin.status()["objects"]["unreplicated"] == 0, "the laptop's files are not replicated")
    within(90, lambda: not oldest.exists())
    print(f"pins: {admin.lines('pin')}; alerts: {alerts(admin)}")
    go_offline(mesh, admin)
    get = admin.call("get", "--stale", "gauge/level.csv", check=False)
    verdict(get.stdout == b"1.42\n", f"exit {get.returncode}, {get.stdout}, {get.stderr[-190:]}")
