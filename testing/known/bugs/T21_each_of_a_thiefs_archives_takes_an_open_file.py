"""A thief with an admin's laptop admits archives of its own, and answers for all of them from one process. An honest
archive keeps a connection to each, and nothing but the roster's room bounds them, so thousands use up its open files
and its memory. That breaks "no records that a thief can sign stop a machine".

Right: it keeps no more connections to them than it makes dials at once.
"""

from ..hostile import Seized
from ..keys import id_of
from ..mesh import Mesh, knows, syncs_until
from ..outcome import FAULT, verdict, within

THIEFS, MOST_KEPT = 160 if FAULT else 4, 128

with Mesh() as mesh:
    mesh.usual()
    (tom,), honest = mesh.enrol("analyst", ["tom"], "--admin"), mesh.archives[0]
    thiefs = [Seized(it) for it in mesh.enrol("archive", [f"x{number}" for number in range(THIEFS)], by=tom)]
    syncs_until(tom, lambda: knows(honest, "x0"), "the admission does not spread")
    honest_id = id_of(honest)
    kept = lambda: sum(honest_id in it.lines and it.lines[honest_id].is_open for it in thiefs)
    is_bounded = not within(60, lambda: kept() > MOST_KEPT)
    verdict(is_bounded, f"an honest archive keeps {kept()} connections to one admin's archives")
