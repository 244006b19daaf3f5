#!/usr/bin/env python3
"""Sends the same real logger files over the same radio with blindmesh and with its peers, in turn.

One gateway has the files before its link comes up. The clock and the count of IP bytes, both ways, run until
the sender knows that they have arrived, and the count goes on through its goodbyes. Then every file is read
back from the far side, and compared. blindmesh and Syncthing make three encrypted copies. The others keep
one, and only restic encrypts it. It needs root, for packet links.

    sudo apt install rsync syncthing restic rclone mosquitto mosquitto-clients zstd
    cargo build --release --workspace && sudo testing/drivers/compare_bytes.py
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from common.shaper import Shaper
from common.steps import exit_on_sigterm
from comparison.senders import SENDERS, Place

REPOSITORY = Path(__file__).resolve().parents[2]
RELEASE = REPOSITORY / "target" / "release"
HUB_LINK = (0.030, 1_000_000_000)
GOODBYE_ROUND_TRIPS = 3


def cut(path, count, size, turn):
    """Files of whole rows that follow each other, as a logger's do. Each turn begins somewhere else."""
    text = subprocess.run(["zstd", "-dc", path], capture_output=True, check=True).stdout
    room = len(text) - count * (size + 1000)
    if room <= 0:
        raise SystemExit(f"{path.name} has too few rows for that")
    files, start = {}, text.index(b"\n", turn * 618_034 % room) + 1
    for number in range(count):
        end = text.index(b"\n", start + size) + 1
        files[f"{number:04d}.csv"], start = text[start:end], end
    return files


def measure(kind, files, settings):
    with ExitStack() as cleanup:
        root = Path(cleanup.enter_context(tempfile.TemporaryDirectory())).resolve()
        links = [(settings.rtt_ms / 1000, settings.kbit * 1000, f"loss={settings.loss}"), HUB_LINK]
        shaper = cleanup.enter_context(closing(Shaper(settings.shaper, links, packets=True)))
        gateway, hub = (Place(*node, cleanup) for node in shaper.namespaces)
        (root / "files").mkdir()
        for name, content in files.items():
            (root / "files" / name).write_bytes(content)
        sender = kind(root, gateway, hub, shaper, settings)
        sender.prepare()

        bytes_before, began = shaper.up()[0], time.monotonic()
        sender.send()
        seconds = time.monotonic() - began
        time.sleep(GOODBYE_ROUND_TRIPS * settings.rtt_ms / 1000)
        ip_bytes = shaper.carried()[0] - bytes_before
        if sender.received() != files:
            raise RuntimeError(f"what {kind.name} delivered is not what it was given")
    return dict(system=kind.name, seconds=seconds, ip_bytes=ip_bytes, raw_bytes=sum(map(len, files.values())))


def show(runs, sets, senders):
    print("IP bytes for each raw byte, by medians (least to most), and seconds\n")
    print(f"{'':18}" + "".join(f"{name:>32}" for name in sets))
    for kind in senders:
        cells = []
        for name in sets:
            own = [run for run in runs if (run["system"], run["set"]) == (kind.name, name)]
            shares = [run["ip_bytes"] / run["raw_bytes"] for run in own]
            seconds = statistics.median(run["seconds"] for run in own)
            cells.append(f"{statistics.median(shares):.3f} ({min(shares):.3f}-{max(shares):.3f}) {seconds:5.1f} s")
        print(f"{kind.name:18}" + "".join(f"{cell:>32}" for cell in cells))


def parse_settings():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sets", nargs="+", default=["schwingbach.csv", "toa5.dat", "usgs.rdb", "usgs.jsonl"])
    parser.add_argument("--folders", nargs="+", type=Path, help="send these, as `blindmesh-lab backlog` writes them")
    parser.add_argument("--only", nargs="+", choices=[kind.name for kind in SENDERS], help="the systems to compare")
    parser.add_argument("--loss", type=float, default=0, help="the share of packets that the radio loses")
    parser.add_argument("--files", type=int, default=20, help="as many as a gateway has in the storm")
    parser.add_argument("--size", type=int, default=29_000, help="bytes in each file")
    parser.add_argument("--rtt-ms", type=int, default=600)
    parser.add_argument("--kbit", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=600, help="seconds allowed for one sending")
    parser.add_argument("--binary", default=RELEASE / "blindmesh")
    parser.add_argument("--shaper", default=RELEASE / "blindmesh-shaper")
    parser.add_argument("--json", action="store_true")
    return parser.parse_args()


def main():
    settings, runs = parse_settings(), []
    exit_on_sigterm(1)
    senders = [kind for kind in SENDERS if kind.name in (settings.only or [kind.name])]
    folders = {folder.name: folder for folder in settings.folders or []}
    sets = list(folders) or settings.sets
    for turn in range(settings.repeats):
        for name in sets:
            if folders:
                files = {path.name: path.read_bytes() for path in folders[name].iterdir()}
            else:
                files = cut(REPOSITORY / f"testing/workloads/sensor/{name}.zst", settings.files, settings.size, turn)
            for kind in senders:
                runs.append(dict(measure(kind, files, settings), set=name))
                print("{system} sent {set} in {ip_bytes:,} bytes".format(**runs[-1]), file=sys.stderr)
    if settings.json:
        print(json.dumps(runs, indent=2))
    else:
        show(runs, sets, senders)


if __name__ == "__main__":
    main()
