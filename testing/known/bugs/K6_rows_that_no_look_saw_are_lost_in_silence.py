"""The last rows of a log are written while the gateway is off, and the log then leaves the folder.
They are never saved, and nothing says so. That breaks P58 and P60.

Right: they are saved, or an alert or a warning says that the file went unseen.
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


def moved_out_while_off():
    def change(mesh, log):
        FAULT and mesh.gauge.stop()
        append(log, rows(101, 110))
        log.rename(mesh.root / "level.csv")
        FAULT and mesh.gauge.start()

    return story(change)


play(moved_out_while_off)
