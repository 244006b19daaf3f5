"""The two promises of a watched folder: `rows` has each dated row once, and the files are as the logger wrote them."""

import collections
import csv
import gzip
import lzma
import re
from collections.abc import Mapping
from subprocess import CompletedProcess

DATED = re.compile(rb"20\d\d-\d\d-\d\d.*")


def broken_promises(
    table: CompletedProcess[bytes],
    files: Mapping[str, bytes],
    warnings: object,
    count: int,
    rivals: int = 0,
) -> tuple[bool, str]:
    """Judges what `rows` and `get -r` gave of `count` rows with times of their own, and of so many corrections."""
    found = list(csv.DictReader(table.stdout.decode().splitlines()))
    times, faults = {row["time"] for row in found}, []
    if table.returncode or (len(times), len(found)) != (count, count + rivals):
        faults.append(f"`rows` exits {table.returncode} with {len(found)} rows at {len(times)} times: {table.stderr!r}")
    holders = collections.defaultdict(list)
    for name, data in files.items():
        text = gzip.decompress(data) if name.endswith(".gz") else lzma.decompress(data) if name.endswith(".xz") else data
        for row in DATED.findall(text):
            holders[row.strip()].append(name)
    if len(holders) < count + rivals and "Earlier files" not in str(warnings):
        faults.append(f"the files have only {len(holders)} rows, and nothing tells of a fold")
    if any(len(names) > len(set(names)) for names in holders.values()):
        faults.append("a file has a row twice")
    if any(len(names) > 1 for names in holders.values()) and not warnings:
        faults.append("files repeat each other in silence")
    return bool(faults), f"{faults or 'each row is once in `rows`'}; the files are {sorted(files)[:8]}; {str(warnings)[:200]}"


def lacks_a_row(table: CompletedProcess[bytes], count: int) -> bool:
    """Whether `rows` has failed, or has not given this many rows that all differ, whichever files they are of."""
    found = [tuple({**row, "file": ""}.values()) for row in csv.DictReader(table.stdout.decode().splitlines())]
    return table.returncode != 0 or not len(found) == len(set(found)) == count
