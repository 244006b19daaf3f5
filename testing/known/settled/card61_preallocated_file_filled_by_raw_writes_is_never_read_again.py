"""A small logger makes one contiguous file, and then fills its sectors directly, so the file's size and times never change. The gateway
saves it once. The logger fills more of it while the gateway is off and the card is unmounted. At no later start or `sync` is the file
compared again, though the card has been away. `sync` and `close` exit 0, and `get` gives the old bytes with no warning.

Right: the new records arrive. With --control the logger also moves the file's time.
"""

# Play: 50 s, steady

import os
import subprocess
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, verdict, within


def sh(*command):
    run = subprocess.run(command, capture_output=True)
    setup(run.returncode == 0, f"{command[0]}: {run.stderr}")
    return run.stdout


with Mesh() as mesh:
    [gauge] = mesh.usual()
    card, image = mesh.folder("card"), mesh.root / "card.img"
    log, flags = card / "LOG.BIN", ("--watch", card, "--watch-interval", "1s", "--watch-finished-after", "4s")
    with open(image, "wb") as file:
        file.truncate(32 << 20)
    sh("mkfs.ext4", "-qF", "-b4096", image)
    sh("mount", "-o", "loop", image, card)
    log.write_bytes(os.urandom(4096).ljust(65_536, b"\0"))

    def has_arrived():
        global synced
        synced = gauge.call("sync", check=False)
        return mesh.admin.call("get", "gauge/LOG.BIN", check=False).stdout == log.read_bytes()

    gauge.start(*flags)
    setup(within(60, has_arrived), "the file does not arrive")
    time.sleep(8)
    gauge.stop()
    sh("umount", card)
    records = os.urandom(4096)
    with open(image, "r+b") as file:
        file.seek(4096 * int(sh("debugfs", "-R", "bmap LOG.BIN 1", image).split()[0]))
        file.write(records)
        os.fsync(file.fileno())
    sh("mount", "-o", "loop", image, card)
    setup(records in log.read_bytes(), "the logger's write is not in the file")
    if not FAULT:
        log.touch()
    gauge.start(*flags)
    is_right = within(30, has_arrived)
    raised, closed = alerts(gauge), gauge.call("close", check=False)
    verdict(
        is_right,
        f"the new records never arrive; sync exits {synced.returncode}, close exits {closed.returncode}, and the alerts are {raised}",
    )
