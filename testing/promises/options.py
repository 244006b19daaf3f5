"""Records what clients send and get back while a real mesh fails around them, and judges the record.

The seed fixes every choice that the driver makes, but not how they interleave.
It needs root, unless it is --mild, which then leaves out the power cuts. Exits 1 if a promise was broken.
"""

import argparse
from pathlib import Path


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(prog="python3 -m testing.promises", description=__doc__)
    parser.add_argument("--program", type=Path, default="target/release/blindmesh")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=420, help="at least 3")
    parser.add_argument("--archives", type=int, default=30, help="at least 4")
    parser.add_argument("--analysts", type=int, default=8, help="at least 3")
    parser.add_argument("--seconds", type=float, default=90, help="of load and faults")
    parser.add_argument("--patience", type=float, default=180, help="seconds for the healed mesh to converge")
    parser.add_argument(
        "--mild",
        action="store_true",
        help="no packet links, overload, wrong clocks, full disks, rot on gateways or rewritten files",
    )
    parser.add_argument("--record", type=Path, help="keep the record in this file")
    parser.add_argument("--rejudge", type=Path, metavar="RECORD", help="only judge a record that was kept")
    return parser.parse_args(arguments)
