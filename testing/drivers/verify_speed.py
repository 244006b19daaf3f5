#!/usr/bin/env python3
"""Times `verify` on an archive whose batches have one row each, beside a plain read of the same files. Both begin cold.

    cargo build --release --workspace --bins --example backfill
    testing/drivers/verify_speed.py --workdir /var/tmp/verifying

The archive is kept in --workdir, and is used again by the next run.
"""

import argparse
import json
import subprocess
import time
from pathlib import Path

from common.node import Node, admit
from common.usage import evict_from_cache

ROOT = Path(__file__).resolve().parents[2]
GATEWAYS, ROWS = 300, 2_000
DAY_S = 86_400


def build(archive: Node, programs: Path, root: Path) -> None:
    root.mkdir(parents=True)
    admin, *gateways = (Node(programs / "blindmesh", root / f"node-{number}") for number in range(1 + GATEWAYS))
    mesh = admin.lines("init", "--name", "admin")[0]["mesh"]
    admit(admin, "gateway", [(it, []) for it in gateways], root / "ticket")
    admit(admin, "archive", [(archive, [])], root / "ticket")
    archive.output("join", root / "ticket")
    start_s = (int(time.time()) // DAY_S - 3) * DAY_S
    words = ["--mesh", mesh, "--archive", archive.folder, "--start-s", start_s, "--rows", ROWS, "--rows-a-batch", 1]
    subprocess.run([programs / "examples/backfill", *map(str, words), *(it.folder for it in gateways)], check=True)
    archive.output("verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workdir", type=Path, required=True)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    options = parser.parse_args()
    archive = Node(options.programs / "blindmesh", options.workdir / "archive")
    if not options.workdir.exists():
        build(archive, options.programs, options.workdir)
    files = [it for it in (archive.folder / "data").rglob("*") if it.is_file()]

    evict_from_cache(archive)
    began = time.monotonic()
    subprocess.run(["cat", *files], stdout=subprocess.DEVNULL, check=True)
    figures = {"mb": sum(it.stat().st_size for it in files) / 1e6, "read_s": time.monotonic() - began}

    evict_from_cache(archive)
    began = time.monotonic()
    found = archive.lines("verify")[-1]
    figures["verify_s"] = time.monotonic() - began
    if found != {"checked": GATEWAYS * ROWS, "damaged": 0}:
        raise SystemExit(f"verify found {found}")
    print(json.dumps({name: round(figure, 2) for name, figure in figures.items()}))


if __name__ == "__main__":
    main()
