"""A read by id or by `--version` went on in silence where one by name is refused.

Right: it warns if too few archives answer to know of a retraction. A guest gets exit 1 once its invitation has run out, or no
longer names the station.
"""

# Play: 15 s, steady

from _known import *


def too_few():
    mesh = Mesh(5)
    bo, id = mesh.analyst("bo"), mesh.gauge.put("level", b"wrong", "--wait")
    bo("pin", "gauge/")
    behind, *others = mesh.A
    behind.stop()
    mesh.ada("retract", id)
    for archive in others:
        archive.stop()
    behind.start()
    runs = [bo.may("get", id), bo.may("get", "gauge/level", "--version", id)]
    return any(it.out != b"wrong" or "may be behind" not in it.err for it in runs), str(list(map(said, runs)))


def uninvited():
    mesh = Mesh()
    id = mesh.gauge.put("level", b"1.42", "--wait")
    (sam,) = mesh.enrol("guest", ["sam"], "--stations", "gauge", "--until", "2d")
    mesh.settle()
    sam.may("sync")
    mesh.settle()
    sam("pin", "gauge/")
    reads = [["get", id], ["get", "gauge/level", "--version", id]]
    assert all(sam(*it).out == b"1.42" for it in reads)
    sam.wrap = ["env", *map("=".join, clock("+5d").items())]
    runs, sam.wrap = [sam.may(*it) for it in reads], []
    mesh.ada("admit", "--role", "guest", "--stations", "weir", "--out", ROOT / "again", f"{sam.dir}.request")
    mesh.settle()
    runs += [sam.may(*it) for it in reads]
    return any(it.rc != 1 or it.out for it in runs), str(list(map(said, runs)))


play(too_few, uninvited)
