"""A confirmed picture that took two looks to write loses its name to the next one, if both end with the same legend.

The logger deletes monday.pgm and writes tuesday.pgm while the gateway is off. `get monday.pgm` then says "not found:
its logger has moved it", and Monday's bytes are listed as `tuesday~ID.pgm`. That breaks P32, P33 and P60. The fix of
loss6 leaves out any file that has grown.

Right: both read by name, as they do if the first is written in one go (--control).
"""

# Play: 20 s, race

from _known import *


def raster():
    return b"P5 200 200 255\n" + os.urandom(35_000) + bytes(range(200)) * 25


mesh, monday = Mesh(), raster()
gauge, file = mesh.gauge, mesh.logger / "monday.pgm"
gauge.watch(mesh.logger)
for piece in [monday[:20_000], monday[20_000:]] if FAULT else [monday]:
    append(file, piece)
    gauge.settle(1.5)
assert mesh.ada("get", "gauge/monday.pgm").out == monday
gauge.stop()
(mesh.logger / "tuesday.pgm").write_bytes(raster())
file.unlink()
gauge.watch(mesh.logger)
gauge.settle(2)
read = mesh.ada.may("get", "gauge/monday.pgm")
verdict(read.out != monday, f"listed: {sorted(mesh.files()[0])}; get monday.pgm: {said(read)}")
