"""A log is moved, copied, merged or compressed, and the gateway misses the proof of that.

Right: `rows` has each row once, and the files are as the logger wrote them.
"""

# Play: 10 s, race, moved_and_touched_while_wiped

from _known import *
from _table import broken_promises


def story(change, count=300, rivals=0):
    mesh = Mesh()
    mesh.log = mesh.logger / "level.csv"
    mesh.gauge.watch(mesh.logger)
    for part in rows(1, 200), rows(201, 300):
        append(mesh.log, part)
        mesh.gauge.settle()
    change(mesh)
    mesh.gauge.settle(2)
    files, run = mesh.files()
    return broken_promises(mesh.ada.may("rows", "gauge/*"), files, run.err, count, rivals)


def moved_and_touched_while_wiped():
    def change(mesh):
        # The laptop compares a file with the 64 whose times are nearest.
        for n in range(100):
            (mesh.logger / f"hour-{n}.csv").write_bytes(rows(1000 + 10 * n, 1009 + 10 * n))
        mesh.gauge.settle()
        FAULT and mesh.gauge.wipe()
        os.utime(mesh.log.rename(mesh.logger / "january.csv"))
        FAULT and mesh.gauge.watch(mesh.logger)

    return story(change, 1300)


def copy_of_a_file_that_has_changed():
    def change(mesh):
        backup = mesh.log.read_bytes()
        if FAULT:
            append(mesh.log, rows(301, 320))
            mesh.gauge.settle()
            overwrite(mesh.log, 25, b"7")
            mesh.gauge.settle()
            (mesh.logger / "backup.csv").write_bytes(backup)

    return story(change, 300 + 20 * FAULT, FAULT)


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

    return story(change, 500 + 10 * FAULT)


def xz_9():
    return story(lambda mesh: sp.run(["xz", "-9" if FAULT else "-6", mesh.log], check=True))


def gzip_with_much_unsaved():
    def change(mesh):
        mesh.gauge.stop()
        append(mesh.log, rows(301, 80_000 if FAULT else 400))
        sp.run(["gzip", mesh.log], check=True)
        mesh.gauge.watch(mesh.logger)

    return story(change, 80_000 if FAULT else 400)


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
