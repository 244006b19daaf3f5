"""A logger's last row is whole but has no line ending, and the logger keeps the file open. The log is then truncated.

Right: the row's bytes can be read somewhere. With --control the logger closes the file.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger, "--watch-finished-after", "8s")
file, last = open(mesh.logger / "level.csv", "ab", buffering=0), rows(131, 131)[:-1]
for part in rows(101, 120), rows(121, 130):
    file.write(part)
    mesh.gauge.settle()
file.write(last)
FAULT or file.close()
mesh.gauge.settle(2)
os.truncate(file.name, 0)
append(file.name, rows(132, 135))
mesh.gauge.settle(10)
objects = [mesh.ada.may("get", it["id"]).out for it in mesh.ada.j("ls", "--objects", "gauge/")]
files, run = mesh.files()
verdict(
    not any(last in it for it in [*files.values(), *objects]),
    f"looked for {last} in {sorted(files)} and {len(objects)} objects; stderr {run.err!r}, alerts {mesh.gauge.alerts()}",
)
