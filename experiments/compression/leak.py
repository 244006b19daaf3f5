#!/usr/bin/env python3
"""Can an archive tell a wet day from a dry one by the size of its packed object?

    cargo build --release && python3 experiments/compression/leak.py
"""

import bisect
import json
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY / "testing/drivers"))
from common.node import Node, admit


def fixed_width(row):
    when, *values = row.decode().strip().split(",")
    return (when + "".join(f",{float(value or 0):9.3f}" for value in values) + "\n").encode()


def rain_mm(day):
    return sum(float(row.split(b",")[1]) for row in day.splitlines()) / 24


def chance_wet_is_longer(days, sizes):
    dry = sorted(size for day, size in zip(days, sizes) if rain_mm(day) == 0)
    wet = [size for day, size in zip(days, sizes) if rain_mm(day) >= 5]
    return sum(bisect.bisect_left(dry, n) + bisect.bisect_right(dry, n) for n in wet) / 2 / len(wet) / len(dry)


rows = subprocess.check_output(["zstd", "-dc", REPOSITORY / "testing/workloads/sensor/schwingbach.csv.zst"])
rows = rows.splitlines(True)
with tempfile.TemporaryDirectory() as root:
    admin, gauge = (Node(REPOSITORY / "target/release/blindmesh", f"{root}/{name}") for name in ("ada", "gauge"))
    admin.output("init", "--name", "ada")
    admit(admin, "gateway", [(gauge, [])], f"{root}/ticket")
    gauge.output("join", f"{root}/ticket")
    for name, rows in [("as published", rows), ("fixed columns", list(map(fixed_width, rows)))]:
        days = [b"".join(rows[at : at + 24]) for at in range(0, len(rows) - 23, 24)]
        saved = gauge.put_all((str(number), day) for number, day in enumerate(days))
        sizes = {line["id"]: line["size"] for line in gauge.lines("ls")}
        plain, packed = list(map(len, days)), [sizes[line["id"]] for line in saved]
        chances = {"plain": chance_wet_is_longer(days, plain), "packed": chance_wet_is_longer(days, packed)}
        print(name, json.dumps(chances), f"{sum(plain) / sum(packed):.2f} times smaller")
