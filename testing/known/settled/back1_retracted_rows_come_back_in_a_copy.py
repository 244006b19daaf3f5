"""An admin retracts some rows of a log. They are then read again with no warning, from a copy that the logger makes
while it keeps the log, or from a file that is put. That breaks P44. A follower of a log that is trimmed does warn.

Right: the rows stay hidden, or the read warns. With --control the logger's next file lacks those rows.
"""

# Play: 30 s, race

from _known import *

GOOD, BAD, MORE = rows(1, 10), rows(11, 20), rows(21, 30)
AGAIN = rows(5, 10) + BAD * FAULT + MORE


def retracted():
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger)
    for some in GOOD, BAD:
        append(mesh.logger / "level.csv", some)
        mesh.gauge.settle()
    mesh.ada("retract", [it for it in mesh.ada.j("ls", "--objects", "gauge/") if it["size"]][-1]["id"])
    assert mesh.ada.may("get", "gauge/level.csv").out == GOOD
    mesh.gauge.settle()
    return mesh


def read_of_the_copy(mesh):
    read = mesh.ada.may("get", "gauge/copy.csv")
    return is_silent(read) and BAD in read.out, f"get: {said(read)}"


def copied():
    mesh = retracted()
    (mesh.logger / "copy.csv").write_bytes(GOOD + BAD * FAULT)
    mesh.gauge.settle(3)
    until(lambda: mesh.gauge.may("sync") and mesh.ada.may("get", "gauge/copy.csv").rc != 1, "the copy is not saved")
    return read_of_the_copy(mesh)


def put():
    mesh = retracted()
    mesh.gauge.put("copy.csv", AGAIN, "--wait")
    return read_of_the_copy(mesh)


def followed():
    mesh = retracted()
    out, err = mesh.root / "rows", mesh.root / "words"
    spawn(mesh.ada.command("tail", "--follow", "gauge/level.csv"), stdout=out.open("wb"), stderr=err.open("wb"))
    until(lambda: rows(10, 10) in out.read_bytes(), "the follower prints nothing")
    time.sleep(1)
    told = err.read_text()
    (mesh.root / "trimmed").write_bytes(AGAIN)
    (mesh.root / "trimmed").rename(mesh.logger / "level.csv")
    mesh.gauge.settle()
    within(10, lambda: rows(30, 30) in out.read_bytes())
    time.sleep(1)
    news = err.read_text().removeprefix(told)
    return FAULT and "retracted" not in news, f"{len(out.read_bytes().splitlines())} rows; {told!r}, and then {news!r}"


play(copied, put, followed)
