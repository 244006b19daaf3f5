"""If a dead archive's replacement dies too, removing the two stops every read, though three of the five archives run.

Of three archives, a3 dies. As the handbook says, the admin first admits a replacement, b1. That starts, and dies too.
She admits b2, and removes a3 and b1 with one `remove --force`, as the handbook says to "if more than half are left".
Two of the first three archives stay, and three of the five. But the list a1, a2, a3, b1 was proposed on the way, and
stays live, though it could never be handed over to. It has lost half. So from now on every read and every `put --wait`
exits 3, until someone fetches the recovery phrase.

That breaks OPERATIONS.md's "Losing many archives", and P34 ("Removing the dead archives ends both"), after only two
machine losses. Right would be for reads and `put --wait` to work once the two are removed.

With --control b1 never starts.
"""

# Play: 65 s, race

from _core import *

ada, (gauge,), (a1, a2, a3) = mesh(3)
gauge.put("level.csv", b"old", "--wait")
a3.stop(signal.SIGKILL)
assert within(40, lambda: all(it.status()["holders"]["live"] == 2 for it in (a1, a2)))

(b1,) = enrol(ada, "archive", ["b1"])
if FAULT:
    b1.start()
    assert within(30, lambda: b1.status()["objects"]["held"] == 1)
    time.sleep(2)
    b1.stop(signal.SIGKILL)
(b2,) = enrol(ada, "archive", ["b2"])
b2.start()
assert within(30, lambda: b2.status()["objects"]["held"] == 1)
ada("remove", "a3", "b1", "--force", "--yes", "--not-stolen")

within(30, lambda: ada("get", "gauge/level.csv", ok=False).rc == 0)
put, read = gauge.may_put("level.csv", b"new", "--wait"), ada("get", "gauge/level.csv", ok=False)
verdict(
    put.rc != 0 or read.out != b"new",
    f"with all three members up, put --wait exits {put.rc}, and get {read.rc}: {read.err[-130:]!r}",
)
