"""`retract --undo NAME` goes by the names that this laptop happens to have, and does not ask the archives.

A name has the versions one, two and three. An admin's laptop read it while it had two. Another admin retracts three and
two. The first then runs `retract --undo NAME`, which is to bring back every retracted version of the name. It prints
"Restored" and exits 0 with no warning, but restores only two. Every reader then gets two as the latest, with no
warning. For a retracted name that the laptop has not listed, it says that the name "is not retracted". A laptop with
`keep = "catalog"` restores both.

That breaks P44 (a retracted object comes back with `--undo`), and P32 for the false "is not retracted". Right: the name
reads as three again, or the command fails and says that the laptop is behind. With --control the laptop lists the
station first.
"""

# Play: 10 s, steady

from _lazy import *
from _mesh import *

mesh()
laptop("bea", admin=True)
start("gauge")
put("x.txt", b"one\n", "--wait")
put("x.txt", b"two\n", "--wait")
bm("bea", "get", "gauge/x.txt")
put("x.txt", b"three\n", "--wait")
put("y.txt", b"only\n", "--wait")
for name in "xxy":
    bm("ada", "retract", f"gauge/{name}.txt")
bm("bea", "sync")
if not FAULT:
    bm("bea", "ls", "gauge/")
undone = [bm("bea", "retract", "--undo", f"gauge/{name}.txt", check=False) for name in "xy"]
reads = [bm("ada", "get", f"gauge/{name}.txt", check=False) for name in "xy"]
is_wrong = undone[0].returncode == 0 and reads[0].stdout != b"three\n" or b"is not retracted" in undone[1].stderr
verdict(
    is_wrong,
    f"undo of x.txt: {said(undone[0])}, and it then reads as {reads[0].stdout} ({said(reads[0])}); undo of y.txt: {said(undone[1])}",
)
