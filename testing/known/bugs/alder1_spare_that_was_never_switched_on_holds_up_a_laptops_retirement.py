"""A spare gateway was enrolled before a removal, and never switched on. The last laptop that the removal knew cannot be retired.

The office cannot tell the spare from a gateway that a courier has told of the removal, and that has sealed to that laptop alone.
Right: the laptop is retired, as 2e17df333 does. With --control there is no spare.
"""

# Play: 25 s, steady
from _keys import *

ada, archives = mesh(3)
enrol(ada, "gateway", [Node("stolen"), *([Node("spare")] if FAULT else [])])
settle(ada, archives)
ada("remove", "stolen", "--trust-nothing", "--yes")
new = enrol(ada, "analyst", [Node("ada-new")], "--admin")
for laptop in (ada, new, ada):
    laptop("sync")
retired = new.may("remove", "ada", "--not-stolen", "--keep-deeds", "--yes", "--sync-timeout", "8s")
assert not retired.rc or "unsent data of spare" in retired.err, retired.said
verdict(retired.rc != 0, retired.said)
