"""A logger dies in the middle of a row. Once the file is finished, readers get that half as a reading, 12 for 1234,
with no warning. That breaks "a read always gives a state that the file really had, in whole records".

Right: the half is left out, or the read warns of it.
"""

# Play: 10 s, race

from _known import *


def text_row():
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger, "--watch-finished-after", "2s")
    for part in rows(1, 20), rows(21, 30) + b"2026-06-01 00:00:00,31,9.50,12" + b"34\n" * (not FAULT):
        append(mesh.logger / "level.csv", part)
        mesh.gauge.settle()
    mesh.gauge.settle(4)
    read = mesh.ada.may("get", "gauge/level.csv")
    return is_silent(read) and read.out.endswith(
        b",12"
    ), f"the last row is {read.out.splitlines()[-1]}; exit {read.rc}, stderr {read.err!r}"


play(text_row)
