"""After three power cuts, an upgraded gateway fetches a 3 MB patch on a spent budget of 300 kB, and does not count it.

The installed program stands by with a `data` folder of its own. So it knows neither the month's spending nor a budget that was
ordered, and what it spends is never added to the month's.
Right: the patch waits for the budget, as it does at any other start.

The launcher's clock runs 36 times too fast, so that the first upgrade passes in 100 s. With `--hour` no clock is touched.
"""

# Play: 150 s, steady

import os
import re
import signal
import sys
import time

from ..mesh import PROGRAM, Mesh, alerts, preload
from ..outcome import FAULT, setup, until, verdict, within
from ..releases import FAST_LAUNCHER, sign_release, stage


def start_with_a_short_trial(gauge, *flags):
    gauge.env = {} if "--hour" in sys.argv else preload(gauge.mesh, FAST_LAUNCHER)
    gauge.start(*flags)
    gauge.env = {}


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, vault, first = mesh.admin, mesh.root / "vault", sign_release(mesh)
    start_with_a_short_trial(gauge)
    gauge.call("sync")
    admin.call("upgrade", "*", first)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")
    setup(within(3900 if "--hour" in sys.argv else 300, lambda: stage(admin) == "running" or time.sleep(1)), "no pass")

    admin.call("set", "gauge", "monthly-budget=300kB")
    gauge.call("sync")
    for number in range(8):
        gauge.put(f"{number}.bin", os.urandom(50_000))
    until(lambda: gauge.call("sync", "--timeout", "5s", check=False) and "budget_spent" in alerts(gauge), "not spent")

    # The next release is a script that runs the same program, and has 3 MB that do not compress.
    with open(PROGRAM, "rb") as program:
        stamp = re.search(rb"blindmesh stamp: (\d{10}) \d{10} [ -~]+\n", program.read())
    (vault / "next").write_bytes(b'#!/bin/sh\n# %sexec %s "$@"\n' % (stamp[0], PROGRAM.encode()) + os.urandom(3_000_000))
    signing = ["--serial", int(stamp[1]) + 2, "--key", vault / "key", "-o", vault / "second"]
    admin.call("release", "sign", vault / "next", *signing)
    setup(admin.lines("upgrade", "*", vault / "second", "--sync-timeout", "1m")[0]["synced"], "it is not rolled out")
    until(lambda: all(any((it.dir / "programs").glob("attachments/*")) for it in mesh.archives), "no patch spreads")

    def taken():
        """The patch, or the program that it has made."""
        files = [it for it in (gauge.dir / "programs").rglob("*") if it.is_file()]
        return max([it.stat().st_size for it in files if it.exists() and it.stat().st_size < 10_000_000])

    for _ in range(4):
        gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
        gauge.start()
    is_fetched = within(10, lambda: taken() > 1_000_000)
    link = gauge.status()["link"]
    verdict(not is_fetched, f"it has fetched {taken()} bytes on a spent budget, and its count is {link}")
