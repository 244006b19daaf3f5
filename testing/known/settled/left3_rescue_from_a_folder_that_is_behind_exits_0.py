"""`recover read` of an archive that was off during the last confirmed write gives the older version, and exits 0. It
prints the same remark as for a folder that has everything, so neither a script nor a person can tell the two apart.

It is what the fix of K21 leaves, and breaks P47 ("exits 3 if data is missing"). Right: it writes what it has, and exits 3
unless its folders make a certain read or it has --stale. With --control the archive stays up.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh(4)
mesh.gauge.put("level.txt", b"old", "--wait")
mesh.spread()
FAULT and mesh.A[0].stop()
mesh.gauge.put("level.txt", b"new", "--wait")
mesh.spread()


def rescue(name, archives, *flags):
    out, folders = mesh.root / name, [f"--from={it.dir}" for it in archives]
    run = mesh.node("rescuer").may("recover", "read", *folders, "-o", out, "--phrase-file", mesh.phrase, *flags)
    return run.rc, [path.read_bytes() for path in out.rglob("level.txt")]


for archive in mesh.A:
    archive.stop()
first = [b"old" if FAULT else b"new"]
saw = [
    rescue("one", mesh.A[:1]),
    rescue("one-four-times", mesh.A[:1] * 4),
    rescue("stale", mesh.A[:1], "--stale"),
    rescue("all", mesh.A),
]
verdict(saw != [(3, first), (3, first), (0, first), (0, [b"new"])], f"the exit codes and files: {saw}")
