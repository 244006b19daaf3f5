"""The watcher takes a log for a file of state. When the logger replaces it, its confirmed rows leave the listing and
`get -r`, with only a warning. That breaks P60 and "a station's files together have each row once".

Right: the rows stay in some listed file, as if the name were declared a log (--control).
"""

# Play: 10 s, race, daily_file_of_one_row

from _known import *


def story(*versions):
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger, *["--watch-logs", "*"] * (not FAULT))
    for version in versions:
        version(mesh.logger / "log.csv")
        mesh.gauge.settle()
        if version is not versions[-1]:
            wanted = (mesh.logger / "log.csv").read_bytes().splitlines()
    tally, names, run = mesh.tally()
    lacking = [row for row in wanted if row not in tally]
    return (
        lacking,
        f"{len(lacking)} of {len(wanted)} rows are in none of {names}; exit {run.rc}, stderr {run.err[:200]!r}",
    )


writes = lambda data: lambda path: path.write_bytes(data)
adds = lambda data: lambda path: append(path, data)


def replaces(data):
    return lambda path: (path.with_suffix(".tmp").write_bytes(data), path.with_suffix(".tmp").rename(path))


def daily_file_of_one_row():
    return story(writes(rows(1, 1)), writes(rows(289, 289)))


def short_rows_with_no_times():
    day = lambda first: b"".join(b"%d,%d\n" % (n, n * n % 9973) for n in range(first, first + 200))
    return story(writes(day(1)), writes(day(201)))


def trimmed_by_a_fifth():
    return story(writes(rows(1, 400)), adds(rows(401, 500)), replaces(rows(101, 500)))


def trimmed_and_regrown():
    return story(writes(rows(1, 400)), adds(rows(401, 500)), replaces(rows(451, 900)))


def recording():
    """Its header has its length, and its trailer an index. Both are written again as it grows."""
    mesh, sound = Mesh(), os.urandom(90_000)
    mesh.gauge.watch(mesh.logger, *["--watch-logs", "*"] * (not FAULT))
    for part in sound[:30_000], sound[:60_000], sound, os.urandom(20_000):
        (mesh.logger / "sound.bin").write_bytes(
            b"RIFF" + struct.pack("<I", len(part)) + part + b"idx1" + struct.pack("<I", len(part)) * 50
        )
        mesh.gauge.settle()
    files, run = mesh.files()
    return not any(
        sound in it for it in files.values()
    ), f"after a recording of 90 kB and one of 20, there are { {name: len(it) for name, it in files.items()} }"


play(daily_file_of_one_row, short_rows_with_no_times, trimmed_by_a_fifth, trimmed_and_regrown, recording)
