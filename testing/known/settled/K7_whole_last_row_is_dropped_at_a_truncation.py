"""A logger's last row is whole but has no line ending. The gateway sees it at many looks. The log is then truncated,
and that row is in no file and no version, and nothing says so.

Right: the row is saved, or an alert or a warning tells of it.
"""

# Play: 20 s, race, logger_keeps_it_open

from _known import *


def story(last, stays_open):
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger, "--watch-finished-after", "8s")
    file = open(mesh.logger / "level.csv", "ab", buffering=0)
    for part in rows(101, 120), rows(121, 130):
        file.write(part)
        mesh.gauge.settle()
    file.write(last)
    stays_open or file.close()
    mesh.gauge.settle(2)
    os.truncate(file.name, 0)
    append(file.name, rows(132, 135))
    mesh.gauge.settle(10)
    tally, names, run = mesh.tally()
    alerts = mesh.gauge.alerts()
    return last not in tally and is_silent(
        run
    ) and not alerts, f"{last} is {tally[last]} times in {names}; stderr {run.err!r}, alerts {alerts}"


def logger_keeps_it_open():
    return story(rows(131, 131)[:-1], FAULT)


def last_number_is_short():
    return story(rows(131, 131)[: -2 if FAULT else -1], False)


play(logger_keeps_it_open, last_number_is_short)
