"""`recover read` exits 0, and says nothing, of a folder that lacks the newest version, or whose keys are damaged. That
breaks P46 and P47.

Right: damage exits 3, and a rescue from a folder that may be behind says so.
"""

# Play: 5 s, steady

from _known import *


def rescue(mesh):
    run = mesh.node("rescuer").may(
        "recover",
        "read",
        "--from",
        mesh.A[0].dir,
        "-o",
        mesh.root / "out",
        "--phrase-file",
        mesh.phrase,
        "--json",
        "--stale",
    )
    return run, [path.read_bytes() for path in (mesh.root / "out").rglob("level.txt")]


def archive_was_behind():
    mesh = Mesh(4)
    mesh.gauge.put("level.txt", b"old", "--wait")
    mesh.spread()
    FAULT and mesh.A[0].stop()
    mesh.gauge.put("level.txt", b"new", "--wait")
    mesh.spread()
    mesh.A[0].stop()
    run, files = rescue(mesh)
    return is_silent(run) and files != [b"new"], f"exit {run.rc}, stderr {run.err!r}, wrote {files}"


def flipped_bit_in_keys():
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"old", "--wait")
    mesh.gauge.put("level.txt", b"new", "--wait")
    mesh.A[0].stop()
    (log,) = mesh.A[0].dir.glob("data/keys/*")
    FAULT and flip(log, next(at for at, kind, _ in entries(log) if kind == 2) + 80)
    run, files = rescue(mesh)
    verify = mesh.A[0].may("verify").rc
    return (
        run.rc == 0 and verify == 3,
        f"exit {run.rc}, stderr {run.err!r}, wrote {files}; verify of the same folder exits {verify}",
    )


play(archive_was_behind, flipped_bit_in_keys)
