#!/usr/bin/env python3
"""Drains the same backlog with blindmesh and with Syncthing's untrusted devices, turn and turn about.

Both get the same gateways, archives, files, cores and disk, with fsync on. Gateways save offline, and
the clock runs from link-up until every archive holds every object. Gateway bytes are TCP payload,
both ways, counted by the same proxy. Afterwards the copies are counted on the stopped archives.
The clock includes connecting, which can take Syncthing several seconds: small backlogs flatter us.

    sudo apt install syncthing && cargo build --release --workspace && testing/drivers/compare_syncthing.py
"""

import argparse
import json
import os
import random
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from common.node import free_ports
from common.shaper import Shaper
from common.steps import exit_on_sigterm
from comparison.blindmesh import Blindmesh
from comparison.syncthing import Syncthing

RELEASE = Path(__file__).resolve().parents[2] / "target" / "release"
SYSTEMS = [Blindmesh, Syncthing]
UNSHAPED = (0, 0)


def measure(system, settings):
    def files_of(gateway):
        draws = random.Random(gateway)
        count = settings.objects // settings.gateways
        return ((f"{number:08d}.bin", draws.randbytes(settings.size)) for number in range(count))

    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=settings.workdir))).resolve()
        shaper = cleanup.enter_context(closing(Shaper(settings.shaper, [UNSHAPED] * settings.gateways)))
        fleet = system(root, settings, free_ports())
        cleanup.callback(fleet.stop)
        fleet.start(shaper)
        fleet.save_offline(files_of)
        os.sync()

        bytes_before, began = sum(shaper.carried()), time.monotonic()
        shaper.up()
        fleet.drain()
        seconds, gateway_bytes = time.monotonic() - began, sum(shaper.carried()) - bytes_before

        fleet.stop()
        copies, expected = fleet.copies_on_disk(), settings.objects * settings.archives
        if copies != expected:
            raise RuntimeError(f"{system.name}'s archives hold {copies} copies, and not {expected}")
    return dict(
        system=system.name,
        seconds=seconds,
        objects_per_s=settings.objects / seconds,
        gateway_bytes=gateway_bytes,
    )


def summarise(runs, settings):
    def ratio(figure):
        ours, theirs = (
            statistics.median(run[figure] for run in runs if run["system"] == system.name)
            for system in SYSTEMS
        )
        return ours / theirs

    fleet = {name: getattr(settings, name) for name in ("gateways", "archives", "objects", "size")}
    return dict(
        fleet,
        cores=len(os.sched_getaffinity(0)),
        syncthing=Syncthing.version(),
        runs=runs,
        objects_per_s_ratio=ratio("objects_per_s"),
        gateway_bytes_ratio=ratio("gateway_bytes"),
    )


def show(report):
    print(
        "{gateways} gateways, {archives} archives, {objects:,} objects of {size:,} B, {cores} cores, "
        "Syncthing {syncthing}\n".format(**report)
    )
    print(f"{'':10}{'seconds':>10}{'objects/s':>12}{'gateway bytes':>16}{'an object':>12}")
    for run in report["runs"]:
        print(
            "{system:10}{seconds:10.2f}{objects_per_s:12,.0f}{gateway_bytes:16,}".format(**run)
            + f"{run['gateway_bytes'] / report['objects']:12,.0f}"
        )
    print(
        "\nblindmesh over Syncthing, by medians: {objects_per_s_ratio:.1f} times the objects a second, "
        "{gateway_bytes_ratio:.3f} times the gateway bytes".format(**report)
    )


def parse_settings():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--gateways", type=int, default=10)
    parser.add_argument("--archives", type=int, default=3)
    parser.add_argument("--objects", type=int, default=100_000, help="over all gateways")
    parser.add_argument("--size", type=int, default=256, help="bytes in each object")
    parser.add_argument("--cores", type=int, help="use only this many")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=900, help="seconds allowed for a drain")
    parser.add_argument("--workdir", default=".", help="a folder on the disk to use")
    parser.add_argument("--binary", default=RELEASE / "blindmesh")
    parser.add_argument("--shaper", default=RELEASE / "blindmesh-shaper")
    parser.add_argument("--json", action="store_true")
    settings = parser.parse_args()
    if settings.objects % settings.gateways:
        parser.error("--objects must be a multiple of --gateways")
    return settings


def main():
    settings = parse_settings()
    exit_on_sigterm(1)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: settings.cores])
    runs = []
    for system in SYSTEMS * settings.repeats:
        runs.append(measure(system, settings))
        print("{system} took {seconds:.2f} s".format(**runs[-1]), file=sys.stderr)
    report = summarise(runs, settings)
    if settings.json:
        print(json.dumps(report, indent=2))
    else:
        show(report)


if __name__ == "__main__":
    main()
