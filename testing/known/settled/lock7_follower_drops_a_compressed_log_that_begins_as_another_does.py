"""Two gauges of one station have equal dated rows on a dry day, and no header tells them apart.

Right: `tail --follow` prints both logs whole, whether they are found whole, grow side by side, or one is compressed. That one
could be a backup, so a warning names both. With --control they differ.
"""

# Play: 60 s, race

import gzip

from _known import *

NORTH, SOUTH = ([f"2026-06-01 {at // 6:02}:{at % 6}0,{mm}\n".encode() for at in range(144)] for mm in (0, 1 - FAULT))


def follow(mesh):
    out, err = mesh.root / "rows", mesh.root / "words"
    spawn(mesh.ada.start().command("tail", "--follow", "--all", "gauge/"), stdout=out.open("wb"), stderr=err.open("wb"))
    return out.read_bytes, err.read_text


def found_whole(name, data):
    mesh = Mesh()
    append(mesh.logger / "north.csv", b"".join(NORTH))
    append(mesh.logger / name, data)
    mesh.gauge.watch(mesh.logger)
    until(lambda: mesh.gauge.settle(2) and len(mesh.ada.j("ls", "--names", "gauge/")) == 2, "the logs are not saved")
    printed, said = follow(mesh)
    until(printed, "nothing is printed")
    mesh.gauge.put("end", b"the end\n", "--wait")
    until(lambda: b"the end" in printed(), "the follower stands still")
    return printed(), said()


def plain():
    printed, _ = found_whole("south.csv", b"".join(SOUTH[:100]))
    counts = printed.count(b"north"), printed.count(b"south")
    return counts != (144, 100), f"of 144 and 100 rows, {counts} were printed"


def compressed():
    printed, said = found_whole("south.csv.gz", gzip.compress(b"".join(SOUTH[:100])))
    counts = printed.count(b"north"), printed.count(b"south")
    is_untold = FAULT and not ("north" in said and "south" in said)
    return counts != (144, 100) or is_untold, f"of 144 and 100 rows, {counts} were printed: {said!r}"


def growing():
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger)
    printed, _ = follow(mesh)
    for hour in range(4):
        for name, log in ("north.csv", NORTH), ("south.csv", SOUTH):
            append(mesh.logger / name, b"".join(log[6 * hour : 6 * hour + 6]))
            mesh.gauge.settle()
        until(lambda hour=hour: printed().count(NORTH[6 * hour]), "the follower stands still", 120)
    counts = lambda: (printed().count(b"north"), printed().count(b"south"))
    append(mesh.logger / "north.csv", NORTH[-1])
    mesh.gauge.settle()
    return not within(120, lambda: counts() == (25, 24)), f"of 25 and 24 rows, {counts()} were printed"


play(plain, growing, compressed)
