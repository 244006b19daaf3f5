"""The storm of testing/workloads/storm.toml, played by the lab on fleets of other sizes."""

import json
import subprocess
import sys
import tempfile
from itertools import product

from common import table

# The storm's own proportions: of 420 gateways, 300 have 6,000 new objects, and 30 have a fast link.
BUSY_SHARE = 300 / 420
FAST_SHARE = 30 / 420
OBJECTS_PER_BUSY_GATEWAY = 20

STORM = """\
name = "storm-{gateways}-{archives}"
seed = 1
fleet = {{ gateways = {gateways}, archives = {archives}, analysts = {analysts} }}
objects = {{ size = {{ median = "26KiB", sigma = 0.5, max = "1MiB" }}, skew = {skew} }}
backlog = {{ objects = {backlog}, gateways = {busy} }}
links = [
  {{ nodes = "gateway-0..{last_fast}", rtt = "120ms", rate = "4mbit" }},
  {{ nodes = "gateway-{fast}..{last_gateway}", rtt = "600ms", rate = "256kbit" }},
  {{ nodes = "archive-0..{last_archive}", rtt = "30ms", rate = "1000mbit" }},
]
events = [{{ at = "0s", do = "connect", nodes = "gateway-0..{last_gateway}" }}]
"""
HISTORY = """\
[history]
objects = {history}
gateways = {busy}
per_sync = 57
size = {{ median = "64B", sigma = 0.5, max = "1KiB" }}
"""
FIGURES = [
    "floor_p99_s",
    "p99_over_floor",
    "worst_gateway_over_floor",
    "converged_s",
    "link_bytes_per_payload_byte",
    "empty_sync_bytes",
    "cpu_us_per_copy",
]


def workload(gateways, archives, analysts=8, history=0, skew=0.7):
    busy, fast = round(gateways * BUSY_SHARE), max(1, round(gateways * FAST_SHARE))
    return (STORM + (HISTORY if history else "")).format(
        gateways=gateways,
        archives=archives,
        analysts=analysts,
        history=history,
        skew=skew,
        busy=busy,
        fast=fast,
        backlog=busy * OBJECTS_PER_BUSY_GATEWAY,
        last_fast=fast - 1,
        last_gateway=gateways - 1,
        last_archive=archives - 1,
    )


def print_workload(arguments):
    """Prints the storm for a fleet of this size, for the lab or for testing/drivers/hosts."""
    print(workload(arguments.gateways, arguments.archives, skew=arguments.skew), end="")


def measure(arguments):
    """Plays the storm for every combination of these sizes. Exits 1 if any run broke a promise."""
    sizes = product(range(arguments.repeats), arguments.history, arguments.archives, arguments.gateways)
    all_held = True
    for _, history, archives, gateways in sizes:
        report = play(workload(gateways, archives, arguments.analysts, history), arguments)
        row = row_of(report)
        table.append(arguments.csv, dict(build=arguments.build, **row))
        if row["broken"]:
            print(json.dumps(report["evidence"]), file=sys.stderr)
            all_held = False
    sys.exit(0 if all_held else 1)


def play(text, arguments):
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(text, file=file, flush=True)
        lab = [arguments.programs / "blindmesh-lab", "run", file.name, "--work-dir", arguments.work_dir]
        done = subprocess.run([*lab, "--json"], stdout=subprocess.PIPE)
    return json.loads(done.stdout or sys.exit("error: the lab could not play the workload"))


def row_of(report):
    return dict(
        report["fleet"],
        history=report["counts"]["history"],
        objects=report["counts"]["new"],
        wait_p99_s=report["wait_s"]["p99"],
        **{figure: report[figure] for figure in FIGURES},
        **{f"{role}_rss_mib": mib for role, mib in report["peak_rss_mib"].items()},
        archive_idle_bytes_per_day=report["idle_bytes_per_day"]["archive"],
        broken=" ".join(promise for promise, verdict in report["promises"].items() if verdict == "broken"),
        not_applied="; ".join(report["not_applied"]),
    )
