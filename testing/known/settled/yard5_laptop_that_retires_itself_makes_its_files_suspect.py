"""An admin retires her own laptop with `remove --not-stolen`, which would make all its files suspect.

That must be refused, and with `--force` the plan must count them as suspect. In the control another admin removes it.
"""

# Play: 10 s, steady

from _ops import *

ada, A = mesh(3)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), ben.put("rating-curve.csv", b"1.42\n", "--wait"), ada("sync")
done = (ben if FAULT else ada)("remove", "ben", "--not-stolen", "--yes", ok=False)
if done.rc:
    done = ben("remove", "ben", "--not-stolen", "--force", "--yes", ok=False)
    assert "0 objects trusted, 1 suspect" in done.err, done.said
print(done.said), ada("sync")
read = ada("get", "ben/rating-curve.csv", ok=False)
was_promised = done.rc == 0 and "1 object trusted, 0 suspect" in done.err
verdict(was_promised and read.rc, f"the plan called it trusted: {was_promised}; get: {read.said}")
