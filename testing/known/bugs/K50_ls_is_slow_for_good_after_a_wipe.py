"""After a wiped gateway has saved its watched files again, every `ls` takes tens of times as long, and so does the
next. That breaks P113.

Right: a repeated listing costs about what it did before.
"""

# Play: 125 s, race

from _known import *

mesh = Mesh()
for n in range(1000):
    (mesh.logger / f"{n:04}.csv").write_bytes(rows(10 * n, 10 * n + 9))


def save_and_list():
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(3)
    mesh.gauge.stop()
    times = []
    for _ in range(3):
        began = time.monotonic()
        assert len(mesh.ada.j("ls", "--names", "gauge/", limit=200)) == 1000
        times.append(round(time.monotonic() - began, 2))
    return times


mesh.ada.start()
before = save_and_list()
FAULT and mesh.gauge.wipe()
after = save_and_list()
verdict(min(after) > 1 + 10 * min(before), f"three listings of 1,000 files took {before} s, and then {after} s")
