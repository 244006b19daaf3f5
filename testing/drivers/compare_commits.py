#!/usr/bin/env python3
"""Plays short workloads and everyday commands with two commits in turn, and says what got worse beyond the noise.

    testing/drivers/compare_commits.py bdbcb7d        # against HEAD
    testing/drivers/compare_commits.py BEFORE AFTER

Each of the two is a commit, which is built once under target/compare/, or a folder that holds `blindmesh` and `blindmesh-lab`.
Besides the builds it takes 10 to 20 minutes on 8 cores, which should have nothing else to do.
It exits with 1 if something got worse or a promise was broken, and with 2 if it could not measure.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from common.node import CommandFailed
from common.steps import exit_on_sigterm
from regressions import commands, workloads
from regressions.build import Build
from regressions.verdict import MOST_ROUNDS, Comparison, Verdict

CASES = {**workloads.CASES, "commands": commands.play}


def compare(name, before, after, settings):
    """Plays a case with both builds until none of its figures may still turn out worse."""
    comparisons = {}
    for number in range(MOST_ROUNDS):
        # Whichever goes second finds the machine warmer and its disk busier, so they take turns at that.
        turns = [("before", before), ("after", after)]
        if number % 2 == 1:
            turns.reverse()
        for side, build in turns:
            began = time.monotonic()
            with tempfile.TemporaryDirectory(dir=settings.workdir) as folder:
                figures = CASES[name](build, Path(folder), settings)
            for figure, value in figures.items():
                comparisons.setdefault(figure, Comparison(figure)).runs[side].append(value)
            print(f"{name}, round {number + 1}, {build.name}: {time.monotonic() - began:.0f} s", file=sys.stderr)
        if not any(comparison.needs_more_runs() for comparison in comparisons.values()):
            break
    return list(comparisons.values())


def show(name, comparisons):
    print(name)
    for comparison in comparisons:
        before, after = (comparison.describe(side) for side in ["before", "after"])
        print(f"  {comparison.figure.name:<40} {before:<28} {after:<28} {comparison.verdict().value}".rstrip(), flush=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("before")
    parser.add_argument("after", nargs="?", default="HEAD")
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--links", choices=["stream", "packet"], default="stream")
    parser.add_argument("--workdir", help="a folder on the disk to measure; by default the temporary one")
    parser.add_argument("--json", type=Path, metavar="FILE", help="where to write the figures of every run")
    return parser.parse_args()


def main():
    settings = parse_arguments()
    exit_on_sigterm(2)
    before, after = Build.of(settings.before), Build.of(settings.after)
    print(f"{'Medians, with the least and the most':<42} {before.name:<28} {after.name}")
    results = {}
    for name in settings.only:
        results[name] = compare(name, before, after, settings)
        show(name, results[name])
    everything = {f"{name}: {it.figure.name}": it for name, comparisons in results.items() for it in comparisons}
    if settings.json:
        settings.json.write_text(json.dumps({name: it.runs for name, it in everything.items()}, indent=1))
    worse = [name for name, comparison in everything.items() if comparison.verdict() is Verdict.WORSE]
    if not worse:
        print("\nNothing got worse beyond the noise.")
        return 0
    print("\nThese got worse:", *worse, sep="\n  ")
    return 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except workloads.BrokenPromise as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
    except (CommandFailed, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
