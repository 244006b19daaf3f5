"""`tail --follow` prints the rows of a compressed file again, with no warning. That breaks Q194.

- rewritten: a logger writes `table.csv.gz` anew with more rows, and each version is printed whole. A plain table's rows come once.
- copied: `cp -p` of a compressed log is printed again half of the time, since the times are equal and the ids then decide.
- unpacked: someone runs `gunzip` on a log that has been printed.

The cause is `Heads::repeats_in` in cli/src/commands/tail/packed.rs, which compares a compressed file only with the listed ones that
are older, and drops compressed files from those that were given. A plain file is never compared with a compressed one.
Right: each row comes once, or there is a warning. With --control the second file has other rows.
"""

# Play: 20 s, race, rewritten

import gzip

from _known import *


def repeats(change, days=1):
    mesh, day_of = Mesh(), lambda day: gzip.compress(rows(100 * day, 100 * day + 99))
    mesh.ada.start()
    for day in range(days):
        (mesh.logger / f"{day}.csv.gz").write_bytes(day_of(day))
    mesh.gauge.watch(mesh.logger)
    out, err = mesh.root / "rows", mesh.root / "words"
    spawn(mesh.ada.command("tail", "--follow", "--all", "gauge/"), stdout=out.open("wb"), stderr=err.open("wb"))
    until(lambda: mesh.gauge.settle() and out.read_bytes().count(b"\n") == 100 * days, "the rows are not printed")
    change(mesh.logger) if FAULT else (mesh.logger / "other.csv.gz").write_bytes(day_of(days))
    mesh.gauge.settle(3)
    append(mesh.logger / "last.csv", last := rows(9000, 9000))
    until(lambda: mesh.gauge.settle() and last in out.read_bytes(), "the last row is not printed")
    twice = sum(out.read_bytes().count(row) > 1 for row in rows(0, 100 * days - 1).splitlines())
    return twice > 0, f"{twice} of {100 * days} rows came twice, and the warnings were {err.read_text()[:200]!r}"


def rewritten():
    def change(folder):
        (folder.parent / "next").write_bytes(gzip.compress(rows(0, 109)))
        (folder.parent / "next").rename(folder / "0.csv.gz")

    return repeats(change)


def copied():
    return repeats(lambda folder: [shutil.copy2(it, folder / f"copy-{it.name}") for it in list(folder.iterdir())], 10)


def unpacked():
    return repeats(lambda folder: sp.run(["gunzip", folder / "0.csv.gz"], check=True))


play(rewritten, copied, unpacked)
