"""A compressed file is saved while it is half written. `tail --follow` prints none of it until it is whole.

Right: if it is a backup, its first half is not printed again. If it stays broken, a good copy still gives every row.
With --control it is written at once.
"""

# Play: 30 s, race

import gzip

from _known import *

TEXT = rows(1, 3000)
PACKED = gzip.compress(TEXT)
HALF = len(PACKED) // 2 if FAULT else len(PACKED)


def printed_after(*steps):
    mesh = Mesh()
    mesh.gauge.watch(mesh.logger)
    lines = mesh.ada.start().follow("tail", "--follow", "--all", "gauge/")
    for number, (name, data) in enumerate(steps):
        append(mesh.logger / name, data)
        whole = (mesh.logger / name).read_bytes()
        is_saved = lambda name=name, whole=whole: mesh.ada.may("get", f"gauge/{name}").out == whole
        until(lambda is_saved=is_saved: mesh.gauge.settle() and is_saved(), "it is not saved")
        mesh.gauge.put(f"step-{number}", b"step\n", "--wait")
        until(lambda number=number: sum(it["row"] == "step" for it in lines) > number, "the follower stands still")
    tally = collections.Counter(it["row"] for it in lines if it["row"] != "step")
    return tally != collections.Counter(TEXT.decode().splitlines()), f"{len(tally)} rows came as {tally.total()} lines"


def backup():
    return printed_after(("level.csv", TEXT), ("backup.csv.gz", PACKED[:HALF]), ("backup.csv.gz", PACKED[HALF:]))


def broken():
    return printed_after(("level.csv.gz", PACKED[:HALF]), ("again.csv.gz", PACKED))


play(backup, broken)
