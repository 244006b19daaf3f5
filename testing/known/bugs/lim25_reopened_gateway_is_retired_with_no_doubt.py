"""A gateway that was closed is opened again with `close --undo --offline`, and saves a file. The office still has its word
that it is closed, so it is retired with no refusal, and a read gives the older version in silence.

That breaks B16. Right: the save or the retirement is refused, or the read warns. With --control the undo has a link.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.put("level.txt", b"old", "--wait")
gauge("close")
gauge.may("close", "--undo", *["--offline"] * FAULT)
put = gauge.may("put", "--name", "level.txt", "-", data=b"new")
removal = ada.may("remove", "gauge", "--not-stolen", "--yes")
read = ada.may("get", "gauge/level.txt")
is_stranded = put.rc == 0 and removal.rc == 0 and read.out == b"old" and is_silent(read)
verdict(is_stranded, f"the put exits {put.rc}; remove exits {removal.rc}; get: {said(read)}")
