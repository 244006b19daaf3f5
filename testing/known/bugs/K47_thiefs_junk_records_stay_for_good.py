"""A stolen admin signs 2 MB of records that do nothing. No record is ever dropped, so even after a restatement without
the thief, a gateway that was off must fetch them all by radio, and keeps them in its memory for good. Each further
flood adds to that. It breaks P97.

Right: the gateway's roster stays small, as it does if the thief signs nothing (--control).
"""

# Play: 20 s, steady

from ..keys import Key, plant, records_of
from ..mesh import Mesh, out, syncs_until
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    key, records = Key(tom), records_of(tom)
    key.junk(records, key.heads(records), 2_000_000 * FAULT)
    plant(tom, records)
    digest = lambda node: node.status()["roster"]["digest"]
    syncs_until(tom, lambda: all(digest(it) == digest(tom) for it in mesh.archives), "the junk does not spread")
    admin.call("recover", "restate", "--without", "tom", "--yes", data=mesh.phrase.encode())
    mesh.settle()
    syncs_until(gauge, lambda: "tom" in out(gauge), "the gateway does not hear of the restatement")
    size = sum(map(len, records_of(gauge)))
    verdict(size < 1_000_000, f"the gateway keeps {size} bytes of records")
