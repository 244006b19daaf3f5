"""A logger writes its JSON files whole, each time with one more reading. `watch-logs` declares them. Sooner or later a write comes
in the midst of a scan. Every reading arrives, yet `watch_unsaved` says that rows are lost, and `sync` exits 3 for a day.

Right: `sync` exits 0, and there is no alert. With --control the files are not declared.
"""

# Play: 35 s, race

import json
import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict

with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger, declared = mesh.folder(), ["--watch-logs", "*.json"] if FAULT else []
    files = {logger / f"sensor-{it}.json": [] for it in range(8)}
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-gather-for", "0s", *declared)
    for number in range(100):
        for sensor, (file, readings) in enumerate(files.items()):
            readings.append({"time": 1_780_000_000 + number, "level": 1000 * sensor + number})
            file.write_text(json.dumps(readings, indent=1))
            time.sleep(0.023)
    until(
        lambda: (
            gauge.call("sync", check=False)
            and all(mesh.read(f"gauge/{it.name}").stdout == it.read_bytes() for it in files)
        ),
        "the readings do not arrive",
    )
    sync = gauge.call("sync", check=False)
    verdict(
        sync.returncode == 0 and not alerts(gauge),
        f"every reading has arrived, but sync gives {said(sync)}; the alerts are {alerts(gauge)}",
        is_race=FAULT,
    )
