"""The watched folder is on a share, or a card reader, that stops answering. The running gateway saves no more rows, and
says that nothing is wrong. After a restart it never comes up, so its backlog is not sent. WATCHING.md: "You get the
alert `watch_gone`, and the node carries on".

Right: just that. (--control: the folder gives errors, and does not hang. )
"""

import ctypes
import os
import signal
import subprocess

from ..links import Link
from ..mesh import Mesh, alerts, append, rows
from ..outcome import FAULT, setup, skip_unless, verdict, within

skip_unless(os.path.exists("/dev/fuse"), "there is no /dev/fuse")
with Mesh() as mesh:
    (gauge,), mount_point, folder, link = mesh.usual(), mesh.folder("share"), mesh.folder("share/logger"), Link()
    flags = ["--proxy", link.url, "--watch", folder, "--watch-interval", "200ms"]
    gauge.start(*flags)
    append(folder / "level.csv", rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    share, libc = open("/dev/fuse", "r+b", buffering=0), ctypes.CDLL(None)
    options = f"fd={share.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
    setup(libc.mount(b"share", bytes(mount_point), b"fuse", 0, options) == 0, "cannot mount")
    try:
        if not FAULT:
            share.close()
        has_alert = within(100, lambda: alerts(gauge))
        link.cut()
        gauge.put("backlog.csv", rows(6, 9))
        gauge.stop(signal.SIGKILL)
        link.up = True
        gauge.process = subprocess.Popen(gauge.command("run", *flags), stderr=subprocess.DEVNULL)
        is_sent = within(60, lambda: mesh.read("gauge/backlog.csv").stdout == rows(6, 9))
        verdict(
            has_alert and is_sent,
            f"an alert within 500 scans: {has_alert}. The backlog is sent within a minute of a restart: {is_sent}",
        )
    finally:
        share.close()
        libc.umount2(bytes(mount_point), 2)
