"""Says what each failover cost in a kept run of failing.toml."""

import re
import statistics
import sys
from datetime import datetime
from pathlib import Path

BYTES_PER_S = 15_000


def time_of(line: str) -> float:
    return datetime.fromisoformat(line[:26]).timestamp()


late: dict[int, list[float]] = {}
for path in Path(sys.argv[1]).glob("gateway-*.log"):
    lines = path.read_text().splitlines()
    last = max(n for n, line in enumerate(lines) if "is replicated" in line)
    drain = "\n".join(lines[:last])
    size = sum(int(size) for _, size in set(re.findall(r"offering a batch first=(\d+) size=(\d+)", drain)))
    took = time_of(lines[last]) - time_of(next(line for line in lines if "nudged" in line))
    late.setdefault(drain.count("activity=Silence"), []).append(took - size / BYTES_PER_S)
for failovers, times in sorted(late.items()):
    print(f"{len(times)} gateways with {failovers} failovers took {statistics.mean(times):.1f} s beyond their bytes")
