"""If a gateway was removed with a held-back file unsent, the Python reader calls every sound archive incomplete, even
after `write-off`. `get -r` and `recover read` exit 0.

It is what the fix of yard6 leaves, and breaks P46. Right: it warns, and exits 0. With --control nothing is held back.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir", *(["--hold-back", "*.mp4"] if FAULT else []))])
ada("sync"), weir.start()
weir.put("flood.mp4", os.urandom(1000)), weir.put("level.csv", b"1.42\n", "--wait"), weir.stop()
ada("remove", "weir", "--not-stolen", "--force", "--yes"), ada("write-off", "weir")
for archive in A:
    archive("sync")
for archive in A:
    archive.stop()
assert rescue(A).rc == 0
read = python_reader(A)
verdict(read.rc, f"`recover read` exits 0, and the Python reader's is {read.said}")
