"""What three archives carry on one core each, when no link is the limit, beside NATS JetStream and SeaweedFS.

    python3 -m testing.drivers.cores --nats PATH --seaweedfs PATH

It needs root, since it runs in a network namespace of its own. Every object has fresh random bytes. The systems take
turns, and each run prints a line of JSON. A figure `per_core_s` is for each second of processor time that the mean
server used. A busy machine spoils that far less than it spoils a rate.
"""

import argparse
import dataclasses
import json
import os
import signal
import statistics
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from testing.drivers.cores import mesh, peers
from testing.drivers.cores.bench import SERVERS, Bench, Timing, Work

ROOT = Path(__file__).resolve().parents[3]
WORKS = [
    Work("large", 12_000_000, writers=16, objects_each=8),
    Work("medium", 29_000, writers=16, objects_each=3_000),
    Work("live", 200, writers=64, objects_each=300, is_live=True),
]

Play = Callable[[Path, Bench, Work], Timing]


def figures(work: Work, timing: Timing) -> dict[str, float]:
    unit, amount = ("writes", work.objects) if work.is_live else ("mb", work.objects * work.object_bytes / 1e6)
    found: dict[str, float] = {
        f"{unit}_per_s": round(amount / timing.wall_s),
        f"{unit}_per_core_s": round(amount / statistics.mean(timing.cpu_s)),
        "busiest_core": round(max(timing.cpu_s) / timing.wall_s, 2),
        "load": round(os.getloadavg()[0]),
    }
    if work.is_live:
        waits_s = statistics.quantiles(timing.waits_s, n=100)
        found |= {"wait_p50_ms": round(1e3 * waits_s[49], 1), "wait_p99_ms": round(1e3 * waits_s[98], 1)}
    return found


def measure(options: argparse.Namespace, play: Play, program: Path, work: Work) -> dict[str, float]:
    profile = options.perf / f"{program.name}-{work.name}.data" if options.perf else None
    with TemporaryDirectory(dir=options.dir) as servers, TemporaryDirectory(dir=options.writers_dir) as writers:
        bench = Bench(options.cores, Path(servers).resolve(), Path(writers), profile)
        return figures(work, play(program.resolve(), bench, work))


def core_span(text: str) -> list[int]:
    first, last = map(int, text.split("-"))
    if last - first < SERVERS:
        raise argparse.ArgumentTypeError("give at least four cores")
    return list(range(first, last + 1))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, nargs="*", default=[ROOT / "target/release/blindmesh"])
    parser.add_argument("--nats", type=Path, help="the program nats-server, 2.10 or later")
    parser.add_argument("--seaweedfs", type=Path, help="the program weed")
    parser.add_argument("--cores", type=core_span, default=sorted(os.sched_getaffinity(0)), help="such as 0-7")
    parser.add_argument("--only", nargs="+", choices=[work.name for work in WORKS])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies each writer's objects")
    parser.add_argument("--writers", type=int, help="in place of each workload's own number")
    parser.add_argument("--dir", type=Path, help="for the servers' 5 GB, on a real disk")
    parser.add_argument("--writers-dir", type=Path, default="/dev/shm", help="for the gateways' 2 GB, on another")
    parser.add_argument("--perf", type=Path, metavar="DIR", help="write profiles of the servers here")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", *sys.orig_argv, "--inside"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # So that the servers are ended too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.sched_setaffinity(0, options.cores[SERVERS:])
    systems: list[tuple[Play, Path]] = [(mesh.play, program) for program in options.program]
    systems += [it for it in [(peers.play_nats, options.nats), (peers.play_seaweedfs, options.seaweedfs)] if it[1]]
    for full in WORKS:
        if options.only and full.name not in options.only:
            continue
        objects_each = max(1, round(full.objects_each * options.scale))
        work = dataclasses.replace(full, objects_each=objects_each, writers=options.writers or full.writers)
        for play, program in systems * options.repeats:
            found = measure(options, play, program, work)
            print(json.dumps({"work": work.name, "program": str(program), **found}), flush=True)


if __name__ == "__main__":
    main()
