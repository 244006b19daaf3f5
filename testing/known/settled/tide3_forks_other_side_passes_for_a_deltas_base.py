"""After a gateway's card was put back from an image, `put --wait` and `sync` confirm deltas that nobody can read.

This is K1 again. One bit has rotted in each archive's copy of three files, and the gateway, which has good copies, puts
new versions. The archives are asked for the bases by position, and read back the old card's batches at those positions
instead. So nothing is sent again, and the card may be thrown away. That breaks B16, P3, P4, P5 and Q146.

The cause: `WantBases` and `ReadBase` name only a position, and `Holder::read_base` (sync/src/holder/bases.rs) takes the
first batch that the store has there, which may be of a fork's other side.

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
gauge.start()("sync")
earlier, tables = copies(), {f"table{n}.bin": os.urandom(2_000_000) for n in range(3)}
for name, data in tables.items():
    gauge.put(name, data, "--wait")
for large in copies() - earlier:
    flip(large)
confirmed = [it for it in tables if gauge.may("put", "--wait", "--name", it, "-", data=tables[it] + b"new").rc == 0]
sync = gauge.may("sync", "--timeout", "30s")
gauge.stop()
for name in confirmed:
    read = mesh.ada.may("get", f"gauge/{name}")
    if read.out != tables[name] + b"new":
        verdict(True, f"`put --wait` of {name} exits 0, and `sync` {sync.rc}; `get`: {said(read)}")
verdict(False, f"{len(confirmed)} versions were confirmed, and they read")
