"""Plays one seed with the newer features in use, records it, and judges the record. Exits 1 on any breach."""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from .record import play

parser = argparse.ArgumentParser(prog="python3 -m testing.recorded.features", description=__doc__)
parser.add_argument("seed", type=int)
parser.add_argument("out", type=Path, nargs="?", help="the record; the nodes' logs go beside it")
parser.add_argument("--program", type=Path, default=Path("target/release/blindmesh"))
parser.add_argument("--seconds", type=float, default=90, help="of load and faults")
parser.add_argument("--copies", type=int, help="have the nine archives keep shares")
parser.add_argument("--mild", action="store_true", help="no gateway loses its card or has its clock moved")
options = parser.parse_args()
options.out = options.out or Path(tempfile.mkdtemp(prefix="recorded-"), f"{options.seed}.jsonl")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
has_failed = play(options)
sys.stdout.flush()
os._exit(has_failed)  # Clients may still be waiting.
