"""Plays one seed on a mesh of real processes, records it, and judges the record. Exits 1 on any breach.

The seed fixes the driver's choices, and not how they interleave.
"""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from .record import ALWAYS, EXTRAS, FAULTS, STORIES, play


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m testing.recorded", description=__doc__)
    option = parser.add_argument
    option("seed", type=int)
    option("out", type=Path, nargs="?", help="the record, by default in a new folder; the nodes' logs go beside it")
    option("--program", type=Path, default=Path("target/release/blindmesh"))
    option("--seconds", type=float, default=90, help="of load and faults")
    option("--gateways", type=int, default=14, help="at the start; 13 at least")
    option("--archives", type=int, default=7, help="7 at least")
    option("--copies", type=int, help="have the archives keep shares, with this many copies of each object")
    option("--laptops", type=int, default=3, help="those that are not stolen; 3 at least")
    option("--packets", action="store_true", help="real packets, on radios that lose some; needs root")
    option("--dark", action="store_true", help="keep a third of the archives dark during all the other faults")
    option("--mild", action="store_true", help="only the command line, and the faults that a short run recovers from")
    option("--fault-every", type=float, default=0.6, help="seconds, on average")
    option("--pace", type=float, default=1, help="how fast the clients go")
    names = ",".join(FAULTS + STORIES + EXTRAS + ALWAYS)
    option("--only", default="", help=f"these, and not those that the seed draws: {names}")
    option("--without", default="")
    options = parser.parse_args()
    if options.gateways < 13 or options.archives < 7 or options.laptops < 3:
        parser.error("a run needs at least 13 gateways, 7 archives and 3 laptops")
    if unknown := set(f"{options.only},{options.without}".split(",")) - {"", *FAULTS, *STORIES, *EXTRAS, *ALWAYS}:
        parser.error(f"there is no fault or story called {', '.join(sorted(unknown))}")
    if not options.program.is_file():
        parser.error(f"there is no {options.program}: run `cargo build --release`, or give --program")
    return options


def main() -> None:
    options = parse_options()
    options.out = options.out or Path(tempfile.mkdtemp(prefix="recorded-"), f"{options.seed}.jsonl")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    has_failed = play(options)
    sys.stdout.flush()
    os._exit(has_failed)  # Clients may still be waiting.


main()
