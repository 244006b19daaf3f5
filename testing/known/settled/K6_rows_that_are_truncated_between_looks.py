"""Rows are written and then truncated away between two looks. They are never saved, and nothing says so. That breaks P58 and P60.

Right: they are saved, or an alert or a warning says that the file shrank.
"""

# Play: 10 s, race

from _known import *


def story(change):
    mesh = Mesh()
    log = mesh.logger / "level.csv"
    mesh.gauge.configure(f'watch = "{mesh.logger}"')
    mesh.gauge.start()
    for part in rows(1, 50), rows(51, 100):
        append(log, part)
        mesh.gauge.settle()
    change(mesh, log)
    sync = mesh.gauge.settle(2)
    tally, names, run = mesh.tally()
    lacking = sum(row not in tally for row in rows(1, 110).splitlines())
    return lacking and is_silent(run) and is_silent(
        sync
    ) and not mesh.gauge.alerts(), f"{lacking} of 110 rows are in none of {names}; alerts {mesh.gauge.alerts()}"


def truncated_between_looks():
    def change(mesh, log):
        append(log, rows(101, 110))
        time.sleep(0.5 if FAULT else 7)
        log.write_bytes(rows(111, 112))

    return story(change)


play(truncated_between_looks)
