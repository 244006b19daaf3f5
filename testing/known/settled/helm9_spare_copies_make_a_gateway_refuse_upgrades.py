"""A gateway that has run until its own spare copies fill its card refuses every upgrade, and nothing from the office can cure that.

By default a gateway keeps what is replicated until only 64 MiB are free, so every card comes to this. Those copies make way for
a save, but not for a release, which may take only a quarter of what is free. No order sets `disk-budget`.
Right: the copies make way, and the trial begins.
"""

# Play: 40 s, steady

import json
import os
import shutil

from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, setup, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    card_bytes = 4 * os.path.getsize(PROGRAM) + (40 << 20)
    card = mesh.small_disk("gauge", card_bytes)
    card.chmod(0o700)
    (gauge,) = mesh.usual()
    admin, release = mesh.admin, sign_release(mesh)
    # Without the fault, it keeps few copies.
    gauge.start(*([] if FAULT else ["--disk-budget", "10MB"]))
    # It sends a cardful of pictures.
    for number in range(100):
        gauge.put(f"{number}.raw", os.urandom(card_bytes // 100), "--wait")
    gauge.call("sync")
    setup(gauge.status()["objects"]["unreplicated"] == 0, "something waits")

    admin.call("upgrade", "*", release)
    gauge.call("sync", check=False)
    is_tried = within(30, lambda: stage(admin) == "on_trial")
    (line,) = json.loads(admin.call("upgrade", "--status", "--json", check=False).stdout)["gateways"]
    verdict(
        is_tried,
        f"it is {line['state']}, since {line['why']}. The card has {card_bytes >> 20} MiB, nothing waits on it, "
        f"and {shutil.disk_usage(card).free >> 20} MiB are free",
    )
