"""A removal that succeeded long ago refuses other admins' removals, once a restatement has brought its archive back.

One admin retires an archive, and it is brought back with `recover restate --keep`. Her notice of that removal then stands
again. Another admin, who wants to retire another of the four, is told "ada is removing a0". He runs `drain a0 --undo` as
the error says, and is then told "ada may have signed the removal of a0", though every machine has that removal, and its undoing.
He needs her laptop, or `--force`. It breaks P76 and P114.

The cause: a removal that succeeds never ends its notice. `Roster::notices` (roster/src/notice.rs) takes it for ended only
while its archives are no members.

Right: a notice is over once the removal that it told of has been signed and seen. The second removal then succeeds, as it
does if the archive had never been out (--control).
"""

# Play: 20 s, steady

from _ops import *

ada, A = mesh(4)
[ben] = enrol(ada, "analyst", [Node("ben")], "--admin")
ada("sync"), ben("sync")
if FAULT:
    ada("remove", "a0", "--not-stolen", "--yes")
ada("recover", "restate", "--keep", "a0", "--yes", data=phrase())
A[0].stop().start()
assert within(60, lambda: all(it("sync", ok=False).rc == 0 for it in [ada, *A, ben])), "the archive does not come back"

retire = lambda: ben("remove", "a1", "--not-stolen", "--yes", ok=False)
removal = retire()
if "drain a0 --undo" in removal.err:
    ben("drain", "a0", "--undo")
    removal = retire()
verdict(removal.rc, f"the removal exits {removal.rc}: {removal.err.splitlines()[-1]}")
