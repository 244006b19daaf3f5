"""A gateway whose release has passed, and then cannot start, stands by and saves none of its logger's rows. Nobody is told.

The archives know that it is `failing`, and `upgrade --status` says so. But they raise no alert: `status --check` says that nothing
is wrong, `/healthz` answers 200, and `--notify` sends nothing. The shipped rule `BlindmeshUpgradeFailed` matches `went_back` and
`refused`, which lose nothing, and leaves out `failing`. The first word is `no_data`, after three hours or more. That breaks P98.

Right: an archive raises an alert for it. With --control the release goes on working, and there is none.
The launcher's clock runs 36 times too fast, so that the trial passes in 100 s.
"""

# Play: 170 s, steady

import os
import sys
import urllib.request

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from ..mesh import Mesh, alerts, free_address, preload  # noqa: E402
from ..outcome import FAULT, until, verdict, within  # noqa: E402
from ..releases import FAST_LAUNCHER, Vault  # noqa: E402

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive, dashboard, messages, logger = mesh.archives[0], free_address(), mesh.root / "messages", mesh.folder()
    archive.restart("--http", dashboard, "--notify", f"command:cat >> {messages}", "--notify-after", "1s")
    mesh.settle()
    vault, broken = Vault(mesh, [gauge]), mesh.root / "broken"
    gauge.env = preload(mesh, FAST_LAUNCHER)
    gauge.start("--watch", logger)
    gauge.env = {}
    vault.roll_out(f"[ -e {broken} ] && exit 1")
    vault.wait_for(gauge, "running", 1)

    if FAULT:
        broken.touch()
    gauge.stop()
    # As systemd does, it is started again whenever it ends.
    state = "failing" if FAULT else "running"
    is_up = lambda: gauge.process and gauge.process.poll() is None
    until(lambda: (is_up() or gauge.launch("--watch", logger)) and vault.standing(gauge) == (state, 1), f"it is not {state}")
    (logger / "level.csv").write_text("2026-05-01 00:00,1.42\n")

    is_told = within(40 if FAULT else 5, lambda: any(alerts(it) for it in mesh.archives))
    is_saved = mesh.admin.call("get", "gauge/level.csv", check=False).returncode == 0
    series = urllib.request.urlopen(f"http://{dashboard}/metrics").read().decode().splitlines()
    verdict(
        is_told or is_saved or not FAULT,
        f"the logger's row is not saved; status --check exits {archive.call('status', '--check', check=False).returncode}; "
        f"messages: {messages.exists() and messages.read_text()}; "
        f"series: {[it for it in series if it.startswith(('blindmesh_alert', 'blindmesh_station_upgrade', 'blindmesh_station_overdue'))]}",
    )
