"""A logger deletes two saved files, and writes two new ones, under new names, that end with the same kilobyte, as
rasters with a fixed legend do. The gateway then moves the old files to and fro between the new names at each look,
for ever. The new files are never saved, `get` gives the old files' bytes under their names, `sync` never ends, and
there is no alert. That breaks P30, P59, P60 and P98.

Right: each name reads as its own file, as it does if their last bytes differ (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, written = mesh.gauge, {}


def write(*names):
    for name in names:
        written[name] = (
            b"P5 200 200 255\n" + os.urandom(38_000) + (bytes(range(200)) * 10 if FAULT else os.urandom(2000))
        )
        (mesh.logger / name).write_bytes(written[name])


gauge.watch(mesh.logger)
write("day1.pgm", "day2.pgm")
gauge.settle()
for name in list(written):
    (mesh.logger / name).unlink()
time.sleep(2)
write("day3.pgm", "day4.pgm")
sync = time.sleep(1) or gauge.may("sync", "--timeout", "15s")
objects, alerts = gauge.count("held"), gauge.alerts()
gauge.stop()
reads = {name: mesh.ada.may("get", "gauge/" + name) for name in written}
saw = {
    name: (read.rc, [it for it in written if written[it] == read.out], read.err[:60]) for name, read in reads.items()
}
verdict(
    sync.rc or any(reads[it].out != written[it] for it in ["day3.pgm", "day4.pgm"]),
    f"sync exits {sync.rc}; {objects} objects; alerts {alerts}; exit, whose bytes, warning: {saw}",
)
