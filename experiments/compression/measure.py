#!/usr/bin/env python3
"""What compressing before encrypting saves on real sensor rows, and what the sizes then give away.

    pip install spotpy zstandard
    python3 measure.py .../spotpy/examples/cmf_data/driver_data_site24.csv

The rows are from the Schwingbach catchment, by the Chair of Landscape, Water and Biogeochemical Cycles
at Justus Liebig University Giessen.
"""

import bisect
import gzip
import lzma
import sys
import time

import zstandard

# What a part with a 20-byte name costs beyond its plaintext: header, tag, item, record and label.
OBJECT_OVERHEAD = 50 + 66 + 25 + 16 + 20
ROWS_IN_AN_OBJECT = [1, 6, 24, 24 * 7, 24 * 30, 24 * 365]


def objects(rows, count):
    return [b"".join(rows[at : at + count]) for at in range(0, len(rows) - count + 1, count)]


def compressors(training_rows):
    dictionary = zstandard.train_dictionary(16_384, objects(training_rows, 6))
    return {
        "gzip 6": lambda data: gzip.compress(data, 6),
        "zstd 3": zstandard.ZstdCompressor(3).compress,
        "zstd 19": zstandard.ZstdCompressor(19).compress,
        "zstd 3, dictionary": zstandard.ZstdCompressor(3, dict_data=dictionary).compress,
        "xz 6": lzma.compress,
    }


def savings(rows, methods):
    print("radio bytes, as a share of those without compression (and MB/s)")
    for count in ROWS_IN_AN_OBJECT:
        plain = objects(rows, count)
        size = sum(map(len, plain))
        overhead = OBJECT_OVERHEAD * len(plain)
        cells = []
        for name, compress in methods.items():
            start = time.process_time()
            packed = sum(len(compress(data)) for data in plain)
            speed = size / 1e6 / (time.process_time() - start)
            cells.append(f"{name}: {(packed + overhead) / (size + overhead):.2f} ({speed:.0f})")
        print(f"{count:>5} rows, {size // len(plain):>7} B | " + " | ".join(cells))


def leak(name, rows):
    """How often a wet day's object is longer than a dry day's: 0.5 gives nothing away, and 1 all."""
    days = objects(rows, 24)
    rain = lambda day: sum(float(row.split(b",")[1]) for row in day.splitlines()) / 24
    for how, size in [("plain", len), ("gzip", lambda day: len(gzip.compress(day, 6)))]:
        dry = sorted(size(day) for day in days if rain(day) == 0)
        wet = [size(day) for day in days if rain(day) >= 5]
        below = sum(bisect.bisect_left(dry, n) + bisect.bisect_right(dry, n) for n in wet) / 2
        print(f"{name}, {how}: {below / len(wet) / len(dry):.2f} ({len(wet)} wet days, {len(dry)} dry)")


def fixed_width(row):
    when, *values = row.decode().strip().split(",")
    return (when + "".join(f",{float(value or 0):9.3f}" for value in values) + "\n").encode()


def main():
    with open(sys.argv[1], "rb") as file:
        rows = [row for row in file if row[:1].isdigit()]
    first_year, later = rows[: 24 * 365], rows[24 * 365 :]
    savings(later, compressors(first_year))
    print("\nthe same rows, in fixed columns with three decimals")
    fixed = [fixed_width(row) for row in rows]
    savings(fixed[24 * 365 :], {"gzip 6": lambda data: gzip.compress(data, 6)})
    print("\ntelling a day with 5 mm of rain from a dry one, by size alone")
    leak("as published", rows)
    leak("fixed columns", fixed)


if __name__ == "__main__":
    main()
