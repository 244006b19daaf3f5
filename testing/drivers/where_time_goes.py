#!/usr/bin/env python3
"""Prints, in a few lines, where the time went in a report of `blindmesh-lab run --trace --report FILE`."""

import json
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any


def numbers(values: Iterable[float], scale: float = 1) -> str:
    return "/".join(f"{value * scale:.3g}" for value in values)


def spent(it: dict[str, Any]) -> str:
    longest_first = sorted(it["on"].items(), key=lambda part: -part[1])
    parts = " ".join(f"{name} {time_s:.1f}" for name, time_s in longest_first if time_s >= 0.05)
    return f"{it['wait_s']:.1f} s, floor {it['floor_s']:.1f}: {parts}"


def lines(report: dict[str, Any]) -> Iterator[str]:
    drain = report["trace"]["drain"]
    broken = [name for name, verdict in report["promises"].items() if verdict == "broken"]
    yield f"{report['name']}: broken {broken}, link bytes {report['link_bytes_per_payload_byte']:.3f}"
    yield f"wait {numbers(report['wait_s'].values())}, p99 floor {report['floor_p99_s']:.3g}"
    for name in "fresh_wait_s", "save_ms", "read_ms":
        if report[name]:
            yield f"{name} {numbers(report[name].values())}"
    yield f"converged {report['converged_s']}, floor {report['converged_floor_s']:.3g}"
    yield from (f"{phase} {numbers(finish.values())}" for phase, finish in drain["phases"].items())
    yield f"until 90%: {spent(drain['until_p90'])}"
    for role in "gateways", "archives", "analysts":
        mean, most = (numbers(drain[role][it].values(), 100) for it in ("mean", "most"))
        yield f"{role} % cpu/disk/up/down {mean}, most {most}"
    yield f"last tenth: {spent(drain['last_tenth']['mean'])}"
    yield f"worst 1%: {spent(report['trace']['worst_gateways']['mean'])}"


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(*lines(json.loads(Path(path).read_text())), sep="\n")
