"""A gateway that only couriers reach learns that nobody can read a file that was put, and tells nobody.

The file went as a delta, and its base has rotted on every archive. A courier brings that answer back, and the delta stays
unconfirmed. Only `sync` and `put --wait` report that (cli/src/commands/sync.rs), and neither can
be used there. `import` and `export` (cli/src/commands/courier.rs) exit 0, and there is no alert. So the visitor, who could put
the file again, leaves it. The gateway even has a good copy of the base. That breaks P98, and is what the fix of left22 leaves.

Right: `import` or `export` exits 3 and says to put it again, or the next file carries the base. With --control nothing rots.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
gauge, table = mesh.gauge, bytearray(os.urandom(300_000))
gauge("sync")
Firewall([gauge], [])
gauge.start()


def trip():
    """Whether the gateway has complained."""
    gauge.put("note.txt", os.urandom(50))
    export = gauge.may("export", "--offline", mesh.root / "out")
    mesh.ada.may("import", mesh.root / "out")
    mesh.ada("export", mesh.root / "back")
    back = gauge.may("import", mesh.root / "back")
    return not is_silent(export) or not is_silent(back) or bool(gauge.alerts())


gauge.put("table.bin", bytes(table))
trip()
mesh.spread()
for large in list(mesh.root.glob("a[0-9]/data/large/*")) * FAULT:
    flip(large)
table[1000:1100] = os.urandom(100)
gauge.put("table.bin", bytes(table))
is_told = any([trip() for _ in range(4)])
read = mesh.ada.may("get", "--stale", "gauge/table.bin")
verdict(read.out != table and not is_told, f"the gateway tells: {is_told}; get --stale exits {read.rc}")
