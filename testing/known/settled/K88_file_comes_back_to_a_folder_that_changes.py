"""A file is moved aside while another takes its name and is saved. It is moved back, its folder changes, and the card is put
back from an image that has it. With --spare, a spare card was in meanwhile, and the first comes back with rows to send.

Right: no reader gives the other file in silence. No other name is in doubt, and a `touch` ends it.
"""

# Play: 20 s, race

import sys

from _known import *

SPARE = "--spare" in sys.argv
mesh = Mesh()
gauge, file, log = mesh.gauge, mesh.logger / "calibration.txt", mesh.logger / "level.csv"
file.write_bytes(b"offset=1.42\n")
log.write_bytes(b"2026-01-01 00:00,1.0\n")
(mesh.logger / "site.txt").write_bytes(b"upper weir\n")
gauge.watch(mesh.logger)
gauge.settle(3)
gauge.stop()
card = gauge.image()
SPARE and gauge.wipe()
file.rename(mesh.root / "aside")
file.write_bytes(b"offset=9.99, on trial\n")
append(log, b"2026-01-01 00:15,1.1\n")
gauge.watch(mesh.logger)
gauge.settle(2)
gauge.stop()
(mesh.root / "aside").rename(file)
time.sleep(0.1)
(mesh.logger / "lock").touch()
(mesh.logger / "lock").unlink()
SPARE or log.write_bytes(b"2026-01-01 00:00,1.0\n")
FAULT and gauge.restore(card)
gauge.watch(mesh.logger)
gauge.settle(2)
gauge.settle(2)

read = mesh.ada.may("get", "gauge/calibration.txt")
if is_silent(read) and read.out != file.read_bytes():
    verdict(True, f"the file has {file.read_bytes()}; get: {said(read)}")
site = mesh.ada.may("get", "gauge/site.txt")
file.touch()
gauge.settle(2)
touched = mesh.ada.may("get", "gauge/calibration.txt")
is_ended = is_silent(touched) and touched.out == file.read_bytes()
verdict(not (is_silent(site) and is_ended), f"get: {said(read)}; another name: {said(site)}; after a touch: {said(touched)}")
