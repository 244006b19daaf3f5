"""If a gateway was removed with a held-back file unsent, `recover read` of every sound archive exits 3 for good, even
after `write-off`. It says that the folder is damaged or incomplete, and to try another archive's.

That breaks P46, P47 and Q315: one write-off lets every reader go on, and a rescue gives `get`'s warnings.

Cause: `Chains::doubts` in reader/src/salvage/chains.rs looks for a write-off only of `Fate::HeldUp` and `Fate::Lost`.
`Fate::Abandoned` is always `NotInFolder`. tools/reader (dataset.py) heeds no write-off here either.

It should warn as `get -r` does, and exit 0. In the control nothing is held back.
"""

# Play: 5 s, steady

from _ops import *

ada, A = mesh(3)
[weir] = enrol(ada, "gateway", [Node("weir", *(["--hold-back", "*.mp4"] if FAULT else []))])
ada("sync"), weir.start()
weir.put("flood.mp4", os.urandom(1000)), weir.put("level.csv", b"1.42\n", "--wait"), weir.stop()
ada("remove", "weir", "--not-stolen", "--force", "--yes"), print(ada("write-off", "weir").said)
read = ada.mirror()
assert read.rc == 0, read.said
for archive in A:
    archive("sync"), archive("verify")
for archive in A:
    archive.stop()
rescued = rescue(A)
verdict(rescued.rc, f"get -r exits 0, and the rescue from all three archives {rescued.said}")
