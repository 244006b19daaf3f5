"""A gateway takes one archive's word that a delta's base can be read. An archive of an earlier release reports only the
losses that it knows of. Here a bit has flipped in each copy of the base, and `put --wait`
confirms a delta that nobody can read.

It is what the fix of K1 leaves, and breaks P3 and P5. Right: the new version can be read, or is not confirmed.
With --control the archives are upgraded too.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh(program=old("3246982c"))
gauge, file = mesh.gauge, mesh.root / "table.bin"
for node in [mesh.ada, gauge] if FAULT else mesh.nodes:
    node.program = BIN
    node.p and node.restart()
file.write_bytes(os.urandom(3_000_000))
gauge.start()("put", "--wait", file)
mesh.spread()
for large in mesh.root.glob("a[0-9]/data/large/*"):
    flip(large)
overwrite(file, 100_000, b"a new reading")
put = gauge.may("put", "--wait", file)
gauge.stop()
read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
verdict(put.rc == 0 and read.out != file.read_bytes(), f"put --wait exits {put.rc}; get --stale: {said(read)}")
