"""A gateway whose `machine.key` has one flipped bit never starts again, though the spare beside it is intact.

The spare is read only if the disk gives an I/O error. Rot that reads without an error, or a file that has been cut
short, ends every start with "is damaged", so the station saves nothing until somebody goes there and copies one file
over the other. The same holds for `profile.json`, for a laptop's `opening.key`, and on archives.

That breaks the rule that a machine starts unless its keys and their spare are both damaged and P22. Right: it starts
from the spare. With --control it is the spare that rots.
"""

# Play: 5 s, steady

from _stress import *

ada, [gauge], archives = mesh()
gauge.start().put("first", b"0", "--wait")
gauge.stop()
path = f"{gauge.dir}/identity/machine.key" + ("" if FAULT else ".spare")
assert os.path.exists(f"{gauge.dir}/identity/machine.key.spare")
key = bytearray(open(path, "rb").read())
key[5] ^= 1
open(path, "wb").write(key)
with suppress(AssertionError):
    gauge.start()
run = gauge.may_put("second", b"1", "--wait")
verdict(run.rc, f"the node is running: {gauge.p.poll() is None}; put exits {run.rc} {run.err.replace(str(ROOT), '')[:90]!r}")
