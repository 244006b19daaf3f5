"""A laptop never sends its own file again when every archive has lost it, and its `sync` exits 0 with the only copy.

One bit rots in each archive's copy, and `verify` finds that. The laptop that saved the file runs, is connected, and
reads it. No other laptop can, for good. That breaks P19 and P4: exit 0 should mean that nothing would be lost with
this disk. A gateway in its place sends the file again at its next sync.

The cause: a visit offers its runs only if `can_mend` (`Session`, sync/src/publisher/session.rs), which is false on a
laptop. And `Confirmed::owed` (sync/src/confirmed.rs) leaves out `Lack::Lost`, so `sync` does not mention it.

Right: the archives get the file back, or `sync` fails. With --control one archive's copy is intact.
"""

# Play: 45 s, race

from _known import *

mesh = Mesh()
writer, data = mesh.analyst("writer").start(), os.urandom(2_000_000)
writer.put("survey.bin", data, "--wait")
for archive in mesh.A[: 3 if FAULT else 2]:
    flip(next(archive.dir.glob("data/large/*")))
for archive in mesh.A:
    archive.may("verify")
within(20, lambda: writer.may("sync", "--timeout", "10s") and all(it.count("held") for it in mesh.A))
sync, read = writer.may("sync", "--timeout", "20s"), mesh.ada.may("get", "writer/survey.bin")
assert writer("get", "writer/survey.bin").out == data
verdict(sync.rc == 0 and read.out != data, f"`sync` exits {sync.rc}; another laptop's `get`: {said(read)}")
