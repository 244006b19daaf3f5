"""A page of a laptop's catalog rots, so a read rebuilds it. That read of a sound station exits 3, even with --stale,
because another station has a batch that does not open. That breaks P35 and P41.

Right: it gives the sound station's names.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
(weir,), ada = mesh.enrol("gateway", ["weir"]), mesh.ada
mesh.settle()
mesh.gauge("put", "--wait", "--tar", "-", data=tar((f"day/{n:05}.txt", b"%d" % n) for n in range(3000)))
weir.put("level.txt", b"1", "--wait")
for archive in mesh.A:
    archive.stop()
    (log,) = archive.dir.glob("data/keys/*")
    for at, _, length in list(entries(log))[-2:]:
        flip(log, at + 21 + length // 2)
for archive in mesh.A:
    archive.start()
ada.configure('keep = "catalog"')
ada.may("sync", "--timeout", "20s")
assert len(ada.j("ls", "--names", "gauge/")) == 3000
for catalog in ada.dir.glob("data/**/catalog*.sqlite") if FAULT else []:
    data, at = catalog.read_bytes(), 0
    while at := data.find(b"day/01500.txt", at) + 1:
        flip(catalog, at)
ls = ada.may("ls", "--names", "--stale", "--json", "gauge/")
verdict(
    ls.rc or len(ls.out.splitlines()) != 3000,
    f"ls --stale gauge/ gives {len(ls.out.splitlines())} of 3000 names; exit {ls.rc}, stderr {ls.err[:300]!r}",
)
