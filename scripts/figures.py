#!/usr/bin/env python3
"""Prints the figures of lab reports (`blindmesh-lab run --report FILE`), one line for each."""
import json
import sys


def brief(value):
    if isinstance(value, dict):
        return "/".join(brief(part) for part in value.values() if part is not None)
    return f"{value:.4g}" if isinstance(value, float) else str(value)


def line(report):
    broken = [name for name, verdict in report.pop("promises").items() if verdict == "broken"]
    figures = {key: brief(value) for key, value in report.items() if value and not isinstance(value, list)}
    words = [f"{key}={text}" for key, text in figures.items() if 0 < len(text) < 40]
    return " ".join([*words, f"broken={broken}", f"not_applied={report['not_applied']}"])


for path in sys.argv[1:]:
    with open(path) as file:
        print(line(json.load(file)))
