"""After an image of the gateway's card is taken, a file is moved aside, and another takes its name and is saved. The
first is moved back, and the card is put back from the image. The name must not go on reading as the other file in silence.

Right: it reads as the file that has it now, as it does if the card is not put back (--control), or the read warns.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, file = mesh.gauge, mesh.logger / "calibration.txt"
file.write_bytes(b"offset=1.42\n")
gauge.watch(mesh.logger)
gauge.settle(3)
gauge.stop()
card = gauge.image()
gauge.watch(mesh.logger)
file.rename(mesh.root / "aside")
file.write_bytes(b"offset=9.99, on trial\n")
gauge.settle()
gauge.stop()
(mesh.root / "aside").rename(file)
FAULT and gauge.restore(card)
gauge.watch(mesh.logger)
gauge.settle(2)
gauge.settle(2)
read = mesh.ada.may("get", "gauge/calibration.txt")
verdict(is_silent(read) and read.out != file.read_bytes(), f"the file has {file.read_bytes()}; get: {said(read)}")
