"""A laptop keeps the catalog, and is away from every archive when a page of its catalog rots. `ls --stale` gave 3,000 names, and now gives none,
since the catalog is made again only with keys from an archive (P41).

Right: it gives the names. With --control the catalog is sound.
"""

# Play: 25 s, race

from _known import *

mesh = Mesh()
ada = mesh.ada
mesh.gauge("put", "--wait", "--tar", "-", data=tar((f"day/{n:05}.txt", b"%d" % n) for n in range(3000)))
ada.configure('keep = "catalog"')
ada("sync")
assert len(ada.j("ls", "--names", "gauge/")) == 3000
for archive in mesh.A:
    archive.stop()
assert len(ada.j("ls", "--stale", "--names", "gauge/")) == 3000
for catalog in ada.dir.glob("data/**/catalog*.sqlite") if FAULT else []:
    data, at = catalog.read_bytes(), 0
    while at := data.find(b"day/01500.txt", at) + 1:
        flip(catalog, at)
ls = ada.may("ls", "--stale", "--names", "--json", "gauge/")
verdict(len(ls.out.splitlines()) != 3000, f"ls --stale gives {len(ls.out.splitlines())} of 3000 names: {said(ls)}")
