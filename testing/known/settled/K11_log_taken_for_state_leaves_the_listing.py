"""A log that the gateway never saw grow is replaced, or one that grew is trimmed.

Right: `rows` has each row once, and each row is in a listed file. Only one row that is replaced within seconds, and a recording, may
be in a version of which the listing warns. With --control the name is declared a log, and each file stays listed.
"""

# Play: 10 s, race, one_row_a_day

from _known import *
from _table import lacks_a_row


def story(*versions, may_fold=False):
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger, *["--watch-logs", "*"] * (not FAULT))
    written = set()
    for version in versions:
        version(mesh.logger / "log.csv")
        mesh.gauge.settle()
        written.update((mesh.logger / "log.csv").read_bytes().splitlines())
        if version is not versions[-1]:
            wanted = (mesh.logger / "log.csv").read_bytes().splitlines()
    tally, names, run = mesh.tally()
    lacking, table = [row for row in wanted if row not in tally], mesh.ada.may("rows", "gauge/*")
    return (
        lacking and not (may_fold and FAULT and "Earlier files" in run.err) or lacks_a_row(table, len(written)),
        f"{len(lacking)} of {len(wanted)} rows are in none of {names}; `rows`: {said(table)}; exit {run.rc}, stderr {run.err[:200]!r}",
    )


writes = lambda data: lambda path: path.write_bytes(data)
adds = lambda data: lambda path: append(path, data)


def replaces(data):
    return lambda path: (path.with_suffix(".tmp").write_bytes(data), path.with_suffix(".tmp").rename(path))


def daily_file_of_one_row():
    return story(writes(rows(1, 1)), writes(rows(289, 289)), may_fold=True)


def one_row_a_day():
    def writes_on(day):
        def write(path):
            path.with_suffix(".tmp").write_bytes(rows(1 + 288 * day, 1 + 288 * day))
            os.utime(path.with_suffix(".tmp"), (time.time() - 86_400 * (2 - day),) * 2)
            path.with_suffix(".tmp").rename(path)

        return write

    return story(*map(writes_on, range(3)))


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
    versions = [mesh.ada("get", it["id"]).out for it in mesh.ada.j("ls", "--versions", "gauge/")]
    is_told = FAULT and "Earlier files" in run.err and any(sound in it for it in versions)
    return not (is_told or any(sound in it for it in files.values())), f"there are {sorted(files)}; {said(run)}"


play(one_row_a_day, daily_file_of_one_row, short_rows_with_no_times, trimmed_by_a_fifth, trimmed_and_regrown, recording)
