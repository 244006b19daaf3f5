"""After two admins have each removed a machine at the same time, `set` and `send` fail, and the cure that they name
never works.

No generation is usable then. `set` says "run `blindmesh sync`, and try again", but `sync` ends before its node would
make one, so it fails again after any number of syncs on both admins' laptops, and no alert stands. Meanwhile gateways
seal straight to the present analysts, so one that is admitted later cannot read that data, however often all sync.

That breaks rule 5 of DESIGN.md ("any admin makes one when none is usable"), the handbook's "A laptop needs no running
node" and P109. It would be right for `sync` or `set` to make the generation. With --control the removals are not
concurrent.
"""

# Play: 15 s, race

from _keys import *

ada, archives = mesh()
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
gauge, *_ = enrol(ada, "gateway", [Node("gauge"), Node("old-1"), Node("old-2")])
gauge("sync"), ben("sync"), ada("sync")
ada("remove", "old-1", "--not-stolen", "--unclosed", "--yes", *(["--sync-timeout", "0s"] if FAULT else []))
ben("remove", "old-2", "--not-stolen", "--unclosed", "--yes")
for tries in range(1, 6):
    ada("sync"), ben("sync"), gauge("sync")
    run = ada("set", "gauge", "monthly-budget=5GB", ok=False)
    if run.rc == 0:
        break
    time.sleep(1)
verdict(run.rc or tries > 2, f"after {tries} rounds of sync on both admins, set exits {run.rc}: {run.err}")
