"""`tail --follow` prints a binary table's records as rows of text, if the table has a header of text.

With --control, the file has no header.
"""

# Play: 20 s, race

import struct
import time

from _client import QUICK, Follower, log, put
from _mesh import FAULT, bm, mesh, start, verdict, within

HEADER = ["logger gauge, binary table", "seconds:uint32 level:float32 volts:float32"]
mesh()
start("gauge", *QUICK)
start("ada")
follower = Follower("gauge/", "--all")
if FAULT:
    log("table.dat", "".join(it + "\r\n" for it in HEADER))
    assert within(30, lambda: follower.rows() == HEADER)
for hour in range(3):
    log(
        "table.dat",
        b"".join(
            struct.pack("<Iff", 1_168_000_000 + 60 * n, 1.2 + n / 977, 12.6 - n / 7919)
            for n in range(600 * hour, 600 * hour + 600)
        ),
    )
    time.sleep(0.5)
    bm("gauge", "sync")
put("end.csv", b"end\n")
assert within(30, lambda: "end" in follower.rows())
follower.stop()
junk = [it for it in follower.rows() if it not in HEADER + ["end"]]
verdict(junk, f"{len(junk)} ended rows of junk, such as {junk[:4]}; warnings: {follower.warnings}")
