#!/usr/bin/env python3
"""Prints what failed in a run of scripts/test.sh, in so few lines that they survive where only the end is kept."""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

MOST_LINES = 55
MOST_LINES_EACH = 12
MOST_COLUMNS = 300

NEXTEST_RESULT = r"^ +(?:FAIL|TIMEOUT|ABORT|LEAK-FAIL|FAIL \+ LEAK|SIG[A-Z]+) \[ *([\d.]+)s\] (?:\([ \d/]+\) )?(.*)$"
NEXTEST_NOISE = (
    r"running \d+ tests?$|test .* \.\.\. FAILED|failures:|test result:|std(out|err) ─|note: |error: test run failed"
    r"|[sS]tack backtrace:|\d+: +([<\w]\S*::|<unknown>|_\w+$|\w+$)|at (/|\./)\S+:\d+"
)


@dataclass(frozen=True)
class Failure:
    name: str
    # The most telling come first.
    lines: list[str]


def lines_of(text: str) -> list[str]:
    return [line.strip() for line in text.splitlines() if line.strip()]


def rust_tests(log: str) -> Iterator[Failure]:
    # nextest names each failure twice, and gives its output the second time.
    parts = re.split(NEXTEST_RESULT, re.split(r"(?m)^ +Summary \[", log)[-1], flags=re.MULTILINE)
    for seconds, name, output in zip(parts[1::3], parts[2::3], parts[3::3], strict=True):
        lines = [line for line in lines_of(output) if not re.match(NEXTEST_NOISE, line) and line != name.split()[-1]]
        causes = [index for index, line in enumerate(lines) if re.match(r"Error: |thread .* panicked", line)]
        yield Failure(f"{name}, after {float(seconds):.0f} s", lines[causes[0] :] if causes else lines[-4:])


def known_scripts(log: str) -> Iterator[Failure]:
    parts = re.split(r"(?m)^(passed|failed|skipped|unready)(?: +\d+ s  |: )(.*)$", log)
    for result, line, output in zip(parts[1::3], parts[2::3], parts[3::3], strict=True):
        if result == "failed":
            name, _, why = line.partition(": ")
            said = [it for it in lines_of(output) if it not in why and not re.match(r"\d+ passed, |\^+$", it)]
            yield Failure(name, [*lines_of(why), *said[-4:]])


def python_tests(log: str) -> Iterator[Failure]:
    for name, output in re.findall(r"(?ms)^=+\n(?:FAIL|ERROR): ([^\n]*)\n.*?^-+\n(.*?)(?=^={70}$|^-{70}$)", log):
        # The exception follows the last frame, whose lines are indented.
        place, _, rest = output.rpartition('\n  File "')[2].partition("\n")
        exception = re.sub(r"\A( .*\n)*", "", rest)
        yield Failure(name, [*lines_of(exception)[:6], place.replace('"', "")])


def failures_in(lane: str, log: str) -> list[Failure]:
    log = log.rpartition(f"FAILED: {lane}, from ")[0] or log
    found = [*rust_tests(log), *known_scripts(log), *python_tests(log)]
    if not found:
        lines = lines_of(log)
        errors = [index for index, line in enumerate(lines) if re.match(r"error\b|Diff in ", line)]
        found = [Failure("its output says", lines[errors[0] :] if errors else lines[-8:])]
    return [Failure(f"FAILED in {lane}: {it.name}", it.lines) for it in found]


def report(failures: list[Failure]) -> list[str]:
    each = min(MOST_LINES_EACH, MOST_LINES // max(1, len(failures)))
    lines = []
    for it in failures:
        if each > 1:
            lines += [it.name, *(f"    {line}" for line in it.lines[: each - 1])]
        else:
            lines.append(": ".join([it.name, *it.lines[:2]]))
    if len(lines) > MOST_LINES:
        lines[MOST_LINES - 1 :] = [f"and {len(lines) - MOST_LINES + 1} more"]
    return [line[:MOST_COLUMNS] for line in lines]


def main(logs: Path) -> None:
    lanes = re.findall(r"(?m)^FAILED: (\S+),", (logs / "summary").read_text())
    found = [failures_in(lane, (logs / f"{lane}.log").read_text(errors="replace")) for lane in lanes]
    # If some must be left out, they are of the lane that has the most.
    print(*report([it for lane in sorted(found, key=len) for it in lane]), sep="\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
