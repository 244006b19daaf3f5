"""A recording that is closed, copied and begun again under its name is listed twice, with no warning. 3246982c followed
it.

The logger fills in current.wav's header, copies it to day1.wav, and begins the next. With --corrected it puts a log
away without one bad row while the gateway is off, and all other rows are listed twice. It came with the second fix
of loss7. That breaks P33 and P58.

Right: two files are listed, as they are if the copy is exact (--control), or there is a warning.
"""

# Play: 20 s, race

from _known import *

IS_OFF = "--corrected" in sys.argv
IS_RECORDING = not IS_OFF
mesh, ending = Mesh(), ".wav" if IS_RECORDING else ".csv"
gauge, file = mesh.gauge, mesh.logger / f"current{ending}"
gauge.watch(mesh.logger)
for first in 0, 100:
    append(file, os.urandom(50_000) if IS_RECORDING else rows(first, first + 99))
    gauge.settle(1.5)
IS_OFF and gauge.stop()
FAULT and IS_RECORDING and overwrite(file, 4, b"size")
IS_OFF and append(file, rows(200, 209))
(mesh.logger / f"day1{ending}").write_bytes(
    file.read_bytes().replace(rows(150, 150), b"") if FAULT else file.read_bytes()
)
file.write_bytes(os.urandom(3000) if IS_RECORDING else rows(210, 219))
IS_OFF and gauge.watch(mesh.logger)
gauge.settle(2)
files, mirror = mesh.files()
verdict(
    len(files) != 2 and is_silent(mirror),
    f"{ {name: len(it) for name, it in files.items()} }; exit {mirror.rc}; warning {mirror.err[:100]!r}",
)
