"""Measures how blindmesh grows with its history and its fleet. docs/GROWTH.md has the results."""

import sys
import tempfile
from pathlib import Path

# Run as a folder, Python puts this package's inside on the path, and not the package.
sys.path[0] = str(Path(__file__).resolve().parent.parent)

from common import steps
from growth import fleet, history

ROOT = Path(sys.path[0]).parents[1]
HISTORIES = [20_000, 60_000, 200_000, 600_000, 2_000_000, 6_000_000, 20_000_000]


def add_measuring(step):
    step.add_argument("--csv", required=True, type=Path, help="gets a row for each measurement")
    step.add_argument("--build", default="", help="names the build in each row, such as by its commit")
    step.add_argument("--programs", type=Path, default=ROOT / "target" / "release")
    step.add_argument(
        "--work-dir", type=Path, default=tempfile.gettempdir(), help="where the nodes' folders go"
    )


def add_history(step):
    add_measuring(step)
    step.add_argument("--objects", type=int, nargs="+", default=HISTORIES, help="measures at each of these")
    step.add_argument("--gateways", type=int, default=300)
    step.add_argument("--per-sync", type=int, default=57, help="objects that a gateway publishes at a time")


def add_fleet(step):
    add_measuring(step)
    step.add_argument("--gateways", type=int, nargs="+", default=[420])
    step.add_argument("--archives", type=int, nargs="+", default=[30])
    step.add_argument("--history", type=int, nargs="+", default=[0], metavar="OBJECTS")
    step.add_argument("--analysts", type=int, default=8)
    step.add_argument("--repeats", type=int, default=3)


def add_workload(step):
    step.add_argument("--gateways", type=int, required=True)
    step.add_argument("--archives", type=int, required=True)
    step.add_argument(
        "--skew", type=float, default=0.7, help="at 0, the floor stays put however large the fleet is"
    )


STEPS = {
    "history": (history.measure, add_history),
    "fleet": (fleet.measure, add_fleet),
    "workload": (fleet.print_workload, add_workload),
}

steps.run("testing/drivers/growth", __doc__, STEPS)
