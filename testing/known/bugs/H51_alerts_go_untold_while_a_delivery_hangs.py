"""The target of `--notify` hangs on one message. Meanwhile another alert begins, stands for far longer than
`--notify-after`, and ends. It is never told, since the monitor looks at no alert during a delivery, for up to 30 s.

Right: "each alert that stands for `--notify-after` is told, and so is its end".
"""

import time

from ..mesh import Mesh
from ..outcome import FAULT, race, until, verdict, within

with Mesh() as mesh:
    mesh.usual(archives=5)
    watcher, first, second = mesh.archives[:3]
    told, gate = mesh.root / "told", mesh.root / "gate"
    if not FAULT:
        gate.touch()
    command = f"command:cat >> {told}; until test -e {gate}; do sleep 0.2; done"
    watcher.restart("--notify", command, "--notify-after", "1s")
    is_told = lambda archive: told.exists() and archive.name in told.read_text()
    is_dark = lambda archive: any(archive.name in alert["message"] for alert in watcher.status()["alerts"])
    watcher.call("sync")

    first.stop()
    until(lambda: is_told(first), "the first message is not begun")
    began = time.monotonic()
    print("While that delivery hangs, a second archive is reported dark for eight seconds.")
    second.stop()
    until(lambda: is_dark(second), "it is not reported")
    time.sleep(8)
    second.start()
    until(lambda: not is_dark(second), "the alert does not end")
    race(not FAULT or time.monotonic() - began < 28, "the delivery has timed out")
    gate.touch()
    verdict(within(20, lambda: is_told(second)), "the second archive's absence is never told")
