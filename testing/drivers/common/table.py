"""Measurements, as rows of a CSV file."""

import csv
import sys


def append(path, row):
    """Adds a row at once, so that a long series that is cut short keeps what it has measured."""
    row = {name: round(value, 3) if isinstance(value, float) else value for name, value in row.items()}
    print(*(f"{name}={value}" for name, value in row.items()), file=sys.stderr)
    with open(path, "a", newline="") as file:
        writer = csv.DictWriter(file, row, lineterminator="\n")
        if file.tell() == 0:
            writer.writeheader()
        writer.writerow(row)


def read(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))
