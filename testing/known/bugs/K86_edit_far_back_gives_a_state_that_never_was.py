"""A row in the middle of a growing log of 7 MB is corrected, and then rows are added. They come too often for the gateway to
read the whole log for each. So for some seconds, a read has the new rows beside the uncorrected one, which the file never had together. That breaks P59.

Right: a read that has the new rows has the correction too.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
log, last = mesh.logger / "level.csv", 200_000 if FAULT else 50_000
mesh.gauge.watch(mesh.logger)
for part in rows(1, last), rows(last + 1, last + 5), rows(last + 6, last + 10):
    append(log, part)
    mesh.gauge.settle(1.5)
for number in range(12):
    append(log, rows(last + 100 + number, last + 100 + number))
    time.sleep(0.7)
overwrite(log, log.read_bytes().index(b"\n", log.stat().st_size // 3) - 4, b"0000")
append(log, rows(last + 11, last + 15))
until(lambda: mesh.ada.may("get", "gauge/level.csv").out.endswith(rows(last + 15, last + 15)), "no row arrives")
read = mesh.ada.may("get", "gauge/level.csv")
verdict(
    is_silent(read) and read.out != log.read_bytes(),
    f"the read has the later rows: {read.out.endswith(rows(last + 15, last + 15))}, and the earlier edit: {b',0000' in read.out}",
)
