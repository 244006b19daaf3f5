"""On a gateway that only couriers reach, no later version of a watched file could be read once its base had rotted.

The logger goes on changing the file, and each trip brings back the answer that no archive can give the base. One archive of
seven is dark, so that answer is not final. That broke Q149, P98 and P58.

Right: the file goes whole once an answer calls its base lacking, whether or not the base is given up. With --control nothing rots.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh(7)
gauge, table, file = mesh.gauge, bytearray(os.urandom(300_000)), mesh.logger / "table.bin"
gauge("sync")
Firewall([gauge], [])
gauge.watch(mesh.logger)


def write_and_carry(day):
    """Whether anything has complained."""
    table[1000 * day : 1000 * day + 100] = os.urandom(100)
    (mesh.root / "new").write_bytes(table)
    (mesh.root / "new").rename(file)
    until(lambda: gauge.count("unreplicated"), "the file is not saved")
    time.sleep(1)
    runs = [
        gauge.may("export", "--offline", mesh.root / "out"),
        mesh.ada.may("import", mesh.root / "out"),
        mesh.ada("export", mesh.root / "back"),
        gauge.may("import", mesh.root / "back"),
    ]
    return not all(map(is_silent, runs)) or bool(gauge.alerts())


write_and_carry(0)
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
mesh.A[-1].stop()
is_told = any([write_and_carry(day) for day in range(1, 8)])
read = mesh.ada.may("get", "--stale", "gauge/table.bin")
verdict(read.out != table, f"after seven more versions and trips, the gateway tells: {is_told}; get --stale: {said(read)}")
