"""`ls` listed a file that has a gap with no sign of it. `get -r` deleted a copy whose rows another file had taken up in silence,
and left a thief's data in a copy that it refused.

Right: the listing warns, `get -r` names what it deletes, and no copy keeps data that has become suspect under its name.
"""

# Play: 30 s, race, thiefs_data_stays

from _known import *


def gap_in_a_listing():
    """A gateway's backlog of rows goes newest first, and its link breaks in the middle."""
    mesh = Mesh()
    gauge, log = mesh.gauge, mesh.logger / "level.csv"
    radio = Firewall([gauge], mesh.A)
    append(log, noise(30_000))
    gauge.watch(mesh.logger)
    gauge.settle()
    radio.allow([])
    for _ in range(40):
        append(log, noise(60_000))
        time.sleep(0.3)
    gauge.stop()
    radio.allow(mesh.A)
    gauge.watch(mesh.logger, "--rate-limit", "100kB")
    until(lambda: mesh.A[0].count("held") > 1, "nothing is sent")
    append(log, noise(100))
    time.sleep(4) if FAULT else gauge.settle()
    radio.allow([])
    time.sleep(9)
    ls, read = mesh.ada.may("ls", "--names", "--json", "gauge/"), mesh.ada.may("get", "gauge/level.csv")
    assert read.rc == 3 or not FAULT, "there is no gap"
    return (
        is_silent(ls) and read.rc == 3,
        f"ls exits {ls.rc}, size {json.loads(ls.out)['size']} of {log.stat().st_size}, stderr {ls.err[:200]!r}; get: {said(read)}",
    )


def copy_is_deleted():
    mesh = Mesh()
    year, today, out = mesh.logger / "year.csv", mesh.logger / "today.csv", mesh.root / "out"
    year.write_bytes(rows(1, 300))
    today.write_bytes(rows(301, 500))
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle()
    mesh.ada("get", "-r", "gauge/", "-o", out)
    FAULT and append(year, today.read_bytes())
    today.unlink()
    mesh.gauge.settle()
    run = mesh.ada.may("get", "-r", "gauge/", "-o", out, "--json")
    is_kept = bool(list(out.rglob("today.csv")))
    return (
        not is_kept and "today.csv" not in run.err + run.out.decode(),
        f"the copy of today.csv is kept: {is_kept}; exit {run.rc}, stderr {run.err!r}",
    )


def thiefs_data_stays():
    mesh = Mesh()
    honest, out = mesh.gauge.put("level.txt", b"true", "--wait"), mesh.root / "out"
    FAULT and mesh.gauge.put("level.txt", b"false", "--wait")
    mesh.ada("get", "-r", "gauge/", "-o", out)
    mesh.ada("remove", "gauge", "--yes", "--trust-through", honest)
    run = mesh.ada.may("get", "-r", "gauge/", "-o", out)
    copies = [it.read_bytes() for it in out.rglob("level.txt")]
    return b"false" in copies, f"the copy has {copies}; exit {run.rc}, stderr {run.err[:400]!r}"


play(gap_in_a_listing, copy_is_deleted, thiefs_data_stays)
