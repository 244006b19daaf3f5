"""The storm drain on separate machines, in steps that you run on each. See README.md in this folder."""

import sys
from pathlib import Path

# Run as a folder, Python puts this package's inside on the path, and not the package.
sys.path[0] = str(Path(__file__).resolve().parent.parent)

from common import steps
from hosts import host, judge, plan, prepare, survey, workload

RELEASE = Path(sys.path[0]).parents[1] / "target" / "release"


def add_plan(step):
    step.add_argument("--plan", required=True, type=Path, help="the folder that `prepare` makes")


def add_prepare(step):
    add_plan(step)
    step.add_argument("--workload", required=True, type=Path, help="gives the fleet, its load and its links")
    step.add_argument(
        "--archive-hosts",
        required=True,
        nargs="+",
        metavar="HOST[@SITE]",
        help="one archive for each, which must be reachable at HOST",
    )
    step.add_argument("--gateway-hosts", required=True, nargs="+", metavar="HOST", help="share the gateways")
    step.add_argument("--analyst-hosts", nargs="+", metavar="HOST", help="default: the gateways' hosts")
    step.add_argument("--gateways", type=int, help="default: as in the workload")
    step.add_argument("--scale", type=float, default=1, help="multiplies the count of objects")
    step.add_argument("--sample", type=int, default=plan.SAMPLED, help="about how many objects are read back")
    step.add_argument("--packets", action="store_true", help="shape every node's IP packets; the hosts need root")
    step.add_argument("--first-port", type=int, default=7400, help="archive N listens on this plus N")
    step.add_argument("--binary", type=Path, default=RELEASE / "blindmesh")


def add_host(step):
    add_plan(step)
    step.add_argument("--host", required=True, help="which of the plan's hosts this is")
    step.add_argument("--data", required=True, type=Path, help="where the nodes keep their folders")
    step.add_argument("--out", required=True, type=Path, help="where the records and logs go")
    step.add_argument("--binary", type=Path, default=RELEASE / "blindmesh")


def add_running(step):
    add_host(step)
    step.add_argument("--shaper", type=Path, default=RELEASE / "blindmesh-shaper")


def add_start(step):
    add_running(step)
    step.add_argument("--at", type=float, help="when the clock starts, in Unix time; or run `begin` later")


def add_begin(step):
    step.add_argument("--data", required=True, type=Path, help="as given to `start`")
    step.add_argument("--at", required=True, type=float, help="when the clock starts, in Unix time")


def add_survey(step):
    add_host(step)
    step.add_argument("--settle", type=float, default=120, help="seconds to wait for convergence first")


def add_judge(step):
    add_plan(step)
    step.add_argument(
        "records", nargs="+", type=Path, help="folders that hold the hosts' --out, at any depth"
    )
    step.add_argument("--csv", type=Path, help="also adds the figures to this file, as a row")
    step.add_argument("--build", default="", help="names the build in that row, such as by its commit")
    step.add_argument("--lost", nargs="+", default=[], metavar="HOST", help="hosts that are gone for good")
    step.add_argument(
        "--path-rtt",
        type=workload.seconds,
        default=0,
        metavar="TIME",
        help="the real round trip to the nearest archive, such as 30ms, which the floor then allows",
    )


STEPS = {
    "prepare": (prepare.prepare, add_prepare),
    "start": (host.start, add_start),
    "begin": (host.begin, add_begin),
    "restart": (host.restart, add_running),
    "survey": (survey.survey, add_survey),
    "judge": (judge.judge, add_judge),
}

steps.run("testing/drivers/hosts", __doc__, STEPS)
