"""An archive's file of a large object has lost its last tenth. `recover read` exits 3, and writes none of the rest.

The hashes that check each piece lie at the end of that file, so `LargeFile::open` refuses all of it. That breaks P47.
Right: the intact start is written as a piece, as it is if that tenth has a flipped bit (--control).
"""

# Play: 5 s, steady

from _known import *

mesh, data = Mesh(), os.urandom(3_000_000)
mesh.gauge.put("flood.bin", data, "--wait")
mesh.A[0].stop()
(large,) = [it for it in mesh.A[0].dir.glob("data/large/**/*") if it.is_file()]
os.truncate(large, 2_700_000) if FAULT else flip(large, 2_800_000)
run = mesh.node("rescuer").may(
    "recover", "read", "--stale", "--from", mesh.A[0].dir, "-o", mesh.root / "out", "--phrase-file", mesh.phrase
)
pieces = [it.read_bytes() for it in mesh.root.glob("out/gauge/*")]
verdict(not any(it.startswith(data[:2_000_000]) for it in pieces), f"exit {run.rc}, pieces {list(map(len, pieces))}")
