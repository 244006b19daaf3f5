#!/usr/bin/env python3
"""Prints the figures of lab reports (`blindmesh-lab run --report FILE`), one line for each.

A `-` is a part that does not apply, or a wait that never ended.
"""

import json
import sys

# What the figures leave out.
FAILURES = ["never_replicated", "saves_refused", "reads_refused"]


def brief(value):
    if isinstance(value, dict):
        return "/".join(map(brief, value.values())) if any(value.values()) else ""
    if value is None:
        return "-"
    return f"{value:.4g}" if isinstance(value, float) else str(value)


def line(report):
    broken = [name for name, verdict in report.pop("promises").items() if verdict == "broken"]
    figures = {key: brief(value) for key, value in report.items() if value and not isinstance(value, list)}
    words = [f"{key}={text}" for key, text in figures.items() if 0 < len(text) < 40]
    words += [f"{key}={count}" for key, count in report["counts"].items() if count and key in FAILURES]
    return " ".join([*words, f"broken={broken}", f"not_applied={report['not_applied']}"])


for path in sys.argv[1:]:
    with open(path) as file:
        print(line(json.load(file)))
