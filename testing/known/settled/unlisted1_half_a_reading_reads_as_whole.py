"""A logger dies in mid-row, in a log whose last column varies in width. A read gave `12` for `1234`, with no warning.

Right: the read warns. With --control the row is ended.
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger, "--watch-finished-after", "2s")
row = lambda n: f"2026-06-01 00:{n:02}:00,{n},9.50,{950 + n % 2 * 100 + n}\n".encode()
for part in b"".join(map(row, range(1, 21))), b"".join(map(row, range(21, 31))) + b"2026-06-01 00:31:00,31,9.50,12" + b"34\n" * (not FAULT):
    append(mesh.logger / "level.csv", part)
    mesh.gauge.settle()
mesh.gauge.settle(4)
read = mesh.ada.may("get", "gauge/level.csv")
verdict(is_silent(read) and read.out.endswith(b",12"), f"last rows {read.out.splitlines()[-3:]}; exit {read.rc}, stderr {read.err!r}")
