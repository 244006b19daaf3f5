"""A power cut tears a save after some of its objects, so recovery keeps those with no commit record behind them. A
second cut tears the next save, leaving length without bytes, as XFS and ext4's unwritten extents can. `find_tear` now
finds no group end at the noted reach, and calls it rot. Nothing confirmed was harmed, but `saved_lost` stands, `sync`
fails, and analysts cannot read that station until each runs `write-off`. That breaks "nothing else is reported as rot"
(PROMISES.md).

Right: no alarm. `--control` has only the second cut.
"""

import os

from ..mesh import Mesh, alerts, free_address
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", b"1.42\n")
    (log,), cursor = (gauge.dir / "data/outbox").glob("*-*"), gauge.dir / "data/outbox/cursor"
    if FAULT:
        # The disk as it is when the power fails within this save: its last 20 bytes, and the note that would confirm
        # it, are not there.
        before = cursor.read_bytes()
        gauge.put("unconfirmed.csv", b"1.57\n")
        cursor.write_bytes(before)
        os.truncate(log, log.stat().st_size - 20)
        gauge.start("--proxy", "socks5://" + free_address())
        gauge.stop()
    with open(log, "ab") as file:
        file.write(bytes(5000))

    sync = gauge.call("sync", check=False)
    get = mesh.admin.call("get", "gauge/level.csv", check=False)
    verdict(
        not sync.returncode and not get.returncode,
        f"alerts: {alerts(gauge)}; sync: {said(sync)}; an analyst's get: {said(get)}",
    )
