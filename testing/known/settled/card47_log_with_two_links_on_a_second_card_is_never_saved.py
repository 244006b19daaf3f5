"""A gateway watches two cards with ordinary ext4. The second card's logger keeps `current.csv` as a hard link to the day's log, as
`rotatelogs -L` does. Some file on the first card has the same inode number. So both names pass for a second link to that
file, and the log is never saved under either. There is no alert, and `sync` and even `close` exit 0.

Right: the log arrives. With --control it has one name.
"""

# Play: 30 s, steady

import os
import subprocess

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, verdict, within


def card(mesh, name):
    folder, image = mesh.folder(name), mesh.root / f"{name}.img"
    with open(image, "wb") as file:
        file.truncate(32 << 20)
    for command in (["mkfs.ext4", "-qF", "-I", "256", image], ["mount", "-o", "loop", image, folder]):
        run = subprocess.run(command, capture_output=True)
        setup(run.returncode == 0, f"{command[0]}: {run.stderr}")
    return folder


with Mesh() as mesh:
    [gauge] = mesh.usual()
    camera, logger = card(mesh, "camera"), card(mesh, "logger")
    for number in range(10):
        (camera / f"{number}.jpg").write_bytes(os.urandom(5000))
    gauge.start("--watch", camera, "--watch", logger, "--watch-interval", "1s")
    gauge.call("sync")
    rows = "".join(f"2027-01-10T12:{it:02}:00,{it},1.{it:02}\n" for it in range(30))
    gauge.stop()
    (logger / "level-2027-01-10.csv").write_text(rows)
    if FAULT:
        os.link(logger / "level-2027-01-10.csv", logger / "current.csv")
    gauge.start("--watch", camera, "--watch", logger, "--watch-interval", "1s")

    def has_arrived():
        global synced
        synced = gauge.call("sync", check=False)
        names = ["gauge/logger/current.csv", "gauge/logger/level-2027-01-10.csv"]
        return any(mesh.admin.call("get", name, check=False).stdout.decode() == rows for name in names)

    is_right = within(20, has_arrived)
    raised, closed = alerts(gauge), gauge.call("close", check=False)
    verdict(
        is_right,
        f"the log is under neither name; sync exits {synced.returncode} with {synced.stderr}, the alerts are {raised}, "
        f"and close exits {closed.returncode}",
    )
