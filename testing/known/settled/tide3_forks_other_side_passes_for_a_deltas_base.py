"""After a gateway's card was put back from an image, `sync` confirms deltas that nobody can read.

This is K1 again. One bit has rotted in each archive's copy of three files, and the gateway, which has good copies, saves
new versions. The archives were told of the bases only by position, and read back the old card's batches at those positions
instead. So nothing is sent again, and the card may be thrown away. That breaks B16, P3, P4, P5 and Q146.

Right: each confirmed version reads, as it does if the card was not put back (--control).
"""

# Play: 30 s, race

from _known import *

mesh = Mesh()
gauge, copies = mesh.gauge, lambda: set(mesh.root.glob("a[0-9]/data/large/*"))
gauge.put("first.bin", os.urandom(2_000_000), "--wait")
image = gauge.image()
# Which side comes first goes by chance. With one restore, it shows about half of the time.
for _ in range(7):
    for n in range(3):
        gauge.put(f"old{n}.bin", os.urandom(100_000), "--wait")
    FAULT and gauge.restore(image)
gauge.watch(mesh.logger), gauge("sync")
earlier, tables = copies(), {f"table{n}.bin": os.urandom(2_000_000) for n in range(3)}
for name, data in tables.items():
    gauge.deliver(mesh.logger / name, data), gauge("sync")
for large in copies() - earlier:
    flip(large)
for name, data in tables.items():
    tables[name] = data[:-3] + b"new" + data[-3:]
    gauge.deliver(mesh.logger / name, tables[name])
is_confirmed = within(60, lambda: gauge.may("sync", "--timeout", "30s").rc == 0)
gauge.stop()
for name in list(tables) * is_confirmed:
    read = mesh.ada.may("get", "--stale", f"gauge/{name}")
    if read.out != tables[name]:
        verdict(True, f"`sync` exits 0; `get` of {name}: {said(read)}")
verdict(False, f"the versions were confirmed, and they read: {is_confirmed}")
