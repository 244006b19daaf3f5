"""Release 412e7ab7 watches a logger that rotates, compresses, merges, trims and overwrites, across a change of cards.

Right: after the upgrade, `get -r` gives every file that it gave before, byte for byte.
"""

# Play: 40 s, race

import gzip

from _known import *

mesh = Mesh(program=old("412e7ab7"))
gauge, at = mesh.gauge, mesh.logger.joinpath
gauge.watch(mesh.logger)
for number, name in enumerate(["level.csv", "PM2.5.csv", "today.csv", "year.csv", "trimmed.csv", "moved.csv"] * 2):
    append(at(name), rows(100 * number, 100 * number + 49))
    number % 6 == 5 and gauge.settle()
at("level.csv.1.gz").write_bytes(gzip.compress(at("level.csv").read_bytes()))
append(at("year.csv"), at("today.csv").read_bytes())
at("today.csv").unlink()
at("trimmed.csv").write_bytes(rows(1000, 1049) + rows(2000, 2009))
for number in 3000, 4000:
    at("level.csv").write_bytes(rows(number, number + 99))
    at("PM2.5.csv").write_bytes(rows(number + 100, number + 199))
    at("state.bin").write_bytes(noise(100))
    gauge.settle(2)
gauge.stop(), gauge.wipe(), gauge("sync", ok=False)
at("moved.csv").rename(at("away.csv"))
gauge.watch(mesh.logger)
gauge.settle(2)
gauge.stop()


def mirrored(folder):
    mesh.ada("get", "-r", "gauge/", "-o", mesh.root / folder)
    return {it.read_bytes() for it in (mesh.root / folder).rglob("*") if it.is_file()}


before = mirrored("before")
assert len(before) >= 10, len(before)
for node in mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
lost = before - mirrored("after")
verdict(lost, f"{len(lost)} of {len(before)} files are no longer listed")
