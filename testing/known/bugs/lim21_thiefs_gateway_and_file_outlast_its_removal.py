"""A thief with an admin's laptop admits a gateway of its own, and sends an honest gateway a file. The laptop is removed with `--trust-nothing`.
The thief's gateway still has its writes confirmed and read, and the file is still in the inbox (P87, P91, P135).

Right: the removal suspends both. With --control the thief does neither.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
ada, gauge, thief = mesh.ada, mesh.gauge.start(), mesh.analyst("ben", "--admin")
planted = gauge.dir / "inbox/logger.cr1"
if FAULT:
    (false,) = mesh.enrol("gateway", ["false"], by=thief)
    gauge("sync"), thief("sync")
    (mesh.root / planted.name).write_bytes(b"the thief's program")
    thief("send", "gauge", mesh.root / planted.name)
    until(lambda: gauge("sync") and planted.exists(), "the file does not arrive")
ada("sync")
ada("remove", "ben", "--trust-nothing", "--yes")
until(lambda: gauge("sync") and "ben" in gauge.removed(), "the gateway does not hear of the removal")
FAULT and false.may("put", "--wait", "--name", "level.txt", "-", data=b"9.99", limit=20, may_hang=True)
read = ada.may("get", "false/level.txt")
verdict(read.out == b"9.99" or planted.exists(), f"the inbox has the file: {planted.exists()}; get of the false station: {said(read)}")
