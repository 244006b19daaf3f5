"""A station's listed files have some rows twice, and no read warns. That breaks P58 and "each row once".

Right: each row is in one listed file, or the read warns.
"""

# Play: 10 s, race, moved_and_touched_while_wiped

import gzip
import lzma

from _known import *


def story(change):
    mesh = Mesh()
    mesh.log = mesh.logger / "level.csv"
    mesh.gauge.watch(mesh.logger)
    for part in rows(1, 200), rows(201, 300):
        append(mesh.log, part)
        mesh.gauge.settle()
    change(mesh)
    mesh.gauge.settle(2)
    files, run = mesh.files()
    unpack = lambda name, data: {"gz": gzip.decompress, "xz": lzma.decompress}.get(name[-2:], bytes)(data)
    tally = collections.Counter(row for it in files.items() for row in unpack(*it).splitlines())
    twice = sum(count > 1 for count in tally.values())
    return (
        twice and is_silent(run),
        f"{twice} rows are twice in {[it for it in sorted(files) if 'hour' not in it]}; exit {run.rc}, stderr {run.err[:200]!r}",
    )


def moved_and_touched_while_wiped():
    def change(mesh):
        # The laptop compares a file with the 64 whose times are nearest.
        for n in range(100):
            (mesh.logger / f"hour-{n}.csv").write_bytes(rows(1000 + 10 * n, 1009 + 10 * n))
        mesh.gauge.settle()
        FAULT and mesh.gauge.wipe()
        os.utime(mesh.log.rename(mesh.logger / "january.csv"))
        FAULT and mesh.gauge.watch(mesh.logger)

    return story(change)


def copy_of_a_file_that_has_changed():
    def change(mesh):
        backup = mesh.log.read_bytes()
        if FAULT:
            append(mesh.log, rows(301, 320))
            mesh.gauge.settle()
            overwrite(mesh.log, 25, b"7")
            mesh.gauge.settle()
            (mesh.logger / "backup.csv").write_bytes(backup)

    return story(change)


def appended_to_a_file_that_grows():
    def change(mesh):
        today = mesh.logger / "today.csv"
        today.write_bytes(rows(301, 500))
        mesh.gauge.settle()
        append(mesh.log, today.read_bytes())
        if FAULT:
            mesh.gauge.settle()
            append(mesh.log, rows(501, 510))
            mesh.gauge.settle()
        today.unlink()

    return story(change)


def xz_9():
    return story(lambda mesh: sp.run(["xz", "-9" if FAULT else "-6", mesh.log], check=True))


def gzip_with_much_unsaved():
    def change(mesh):
        mesh.gauge.stop()
        append(mesh.log, rows(301, 80_000 if FAULT else 400))
        sp.run(["gzip", mesh.log], check=True)
        mesh.gauge.watch(mesh.logger)

    return story(change)


def gzip_found_by_a_new_card():
    def change(mesh):
        sp.run(["gzip", mesh.log], check=True)
        mesh.gauge.settle()
        FAULT and mesh.gauge.wipe()
        mesh.gauge.watch(mesh.logger)

    return story(change)


play(
    moved_and_touched_while_wiped,
    copy_of_a_file_that_has_changed,
    appended_to_a_file_that_grows,
    xz_9,
    gzip_with_much_unsaved,
    gzip_found_by_a_new_card,
)
