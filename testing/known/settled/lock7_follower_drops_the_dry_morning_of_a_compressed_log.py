"""`tail --follow` never prints the first rows of a compressed log, if today's log has the same readings so far.

A rain gauge writes the time of day and 0.0 until it rains. Yesterday's log was compressed while the gateway was off, and today is dry
so far. The follower says that yesterday's morning was "not printed again", though it was never printed. That breaks Q191.
Right: both logs are printed whole, as they are if neither is compressed (--control).
"""

# Play: 20 s, race

import gzip

from _known import *


def lacks(name, packed, other, plain):
    mesh = Mesh()
    mesh.ada.start()
    (mesh.logger / (name + ".gz" * FAULT)).write_bytes(gzip.compress(packed) if FAULT else packed)
    (mesh.logger / other).write_bytes(plain)
    mesh.gauge.watch(mesh.logger)
    until(lambda: mesh.gauge.settle(2) and len(mesh.ada.j("ls", "--names", "gauge/")) == 2, "the logs are not saved")
    lines = mesh.ada.follow("tail", "--follow", "--all", "gauge/")
    printed = lambda: sum(name in it["name"] for it in lines)
    last = packed.splitlines()[-1].decode()
    within(
        10 if plain.startswith(packed) else 120, lambda: any(it["row"] == last and name in it["name"] for it in lines)
    )
    return printed() < packed.count(b"\n"), f"{printed()} of the {len(packed.splitlines())} rows of {name} were printed"


def morning():
    day = [f"{at // 6:02}:{at % 6}0,{0.2 * (at > 90):.1f}\n".encode() for at in range(144)]
    return lacks("2026-06-01.csv", b"".join(day), "2026-06-02.csv", b"".join(day[:60]))


play(morning)
