"""The short workloads, and which figures of the lab's report are compared for each."""

import json
import math
import subprocess
from functools import partial

from common.node import CommandFailed

from .build import REPOSITORY
from .verdict import Figure

WORKLOADS = REPOSITORY / "testing" / "workloads" / "short"

# Waits are compared in seconds, since a ratio also carries the noise of its floor.
WAIT = Figure("wait_s.p99")
WORST_GATEWAY = Figure("worst_gateway_over_floor", tolerance=0.20)
CONVERGED = Figure("converged_s")
LINK_BYTES = Figure("link_bytes_per_payload_byte", tolerance=0.01)
CPU = Figure("cpu_us_per_copy")
MEMORY = [Figure(f"peak_rss_mib.{role}") for role in ["gateway", "archive", "analyst"]]

FIGURES = {
    "flood": [WAIT, CONVERGED, Figure("catalog_s"), CPU, LINK_BYTES, Figure("disk_bytes_per_copy", tolerance=0.01), *MEMORY],
    "revocation": [
        Figure("live_wait_p99_ms.during_rewrap", tolerance=0.20),
        Figure("rewrap_s", tolerance=0.20),
        Figure("save_ms.p50"),
        Figure("read_ms.p50"),
        CPU,
    ],
    "storm": [WAIT, WORST_GATEWAY, LINK_BYTES, Figure("empty_sync_bytes", tolerance=0.02)],
    "overload": [WAIT, WORST_GATEWAY, LINK_BYTES],
}


class BrokenPromise(RuntimeError):
    pass


def play(name, build, folder, settings):
    report_path = folder / "report.json"
    command = [build.lab, "run", WORKLOADS / f"{name}.toml", "--binary", build.blindmesh, "--links", settings.links]
    command += ["--quiet-spell", "0s", "--work-dir", folder, "--report", report_path]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode == 1:
        raise BrokenPromise(f"{build.name} broke a promise in {name}:\n{done.stdout}")
    if done.returncode != 0:
        raise CommandFailed(f"{build.name} could not play {name}:\n{done.stderr}")
    report = json.loads(report_path.read_text())
    return {figure: look_up(report, figure.name) for figure in FIGURES[name]}


def look_up(report, path):
    """A wait that never ended is `null` in a report, and counts as longer than any."""
    value = report
    for key in path.split("."):
        value = value[key]
        if value is None:
            return math.inf
    return value


CASES = {name: partial(play, name) for name in FIGURES}
