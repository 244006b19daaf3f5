"""A logger writes a declared table whole each time, with no line end after its last row. One has the single row `north,dry`, and
the next has `north,wet 3mm` and another row. The gateway takes `north,dry` for a closing line, though several scans saw it.
It is never saved, no alert tells of that, and `sync` exits 0.

Right: that row is listed, or `sync` fails. With --control it has a digit: `north,dry 0mm`.
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
table, row = mesh.logger / "state.csv", b"north,dry" if FAULT else b"north,dry 0mm"
table.write_bytes(b"station,state\n" + row)
mesh.gauge.watch(mesh.logger, "--watch-logs", "*.csv")
until(lambda: b"station" in mesh.gauge.settle(3).out + mesh.ada.may("get", "gauge/state.csv").out, "no header arrives")
table.write_bytes(b"station,state\nnorth,wet 3mm\nsouth,dry")
until(lambda: (mesh.gauge.may("sync"), b"wet" in mesh.ada.may("get", "gauge/state.csv").out)[1], "no row arrives")
time.sleep(4)
sync = mesh.gauge.may("sync")
files, _ = mesh.files()
is_listed = any(row in it for it in files.values())
versions = mesh.ada.may("ls", "--versions", "gauge/state.csv").said
verdict(not is_listed and not sync.rc, f"{files}; sync gives {sync.said}; alerts {mesh.gauge.alerts()}; {versions}")
