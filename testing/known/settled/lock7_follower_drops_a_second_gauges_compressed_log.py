"""`tail --follow` never prints the rows of a compressed log, if another sensor's log begins with the same dated rows.

It takes that for a backup, and says so. That breaks Q191.
Right: both logs are printed whole, as they are if neither is compressed (--control).
"""

# Play: 20 s, race, twins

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
    within(10 if plain.startswith(packed) else 120, lambda: any(it["row"] == last and name in it["name"] for it in lines))
    return printed() < packed.count(b"\n"), f"{printed()} of the {len(packed.splitlines())} rows of {name} were printed"


def twins():
    dry = [f"2026-06-01 {at // 6:02}:{at % 6}0,0.0\n".encode() for at in range(144)]
    return lacks("south.csv", b"".join(dry[:100]), "north.csv", b"".join(dry))


play(twins)
