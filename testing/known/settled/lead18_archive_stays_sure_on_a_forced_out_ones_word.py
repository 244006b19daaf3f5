"""A restored archive becomes sure on the word of one that was forced out, and stays sure in the new list. A read is
then old in silence.

Of three archives, a3 is cut off and forced out, and three more are admitted. A new version is confirmed by `put --wait`
on a1, a2 and b1. Then a1 is put back from a backup, and a2 loses its disk. a1 first reaches only a3, which with itself
is a certain read of the old list. It stays sure when it learns of the new list, and a2 catches up on its word. With
only b1 dark, `get` gives the old version, with no warning.

That breaks B15, P25, P31, with just the two lost disks that those allow. Right: exit 3, as with --control, where a1
never reaches a3.
"""

# Play: 45 s, race

from _core import *

ada, (gauge,), first = mesh(3, proxied=True)
a1, a2, a3 = first
gauge.put("level.csv", b"old", "--wait")
a1.stop()
backup = a1.image()
a1.start()
settle(ada, first)

split([a3], [a1, a2, ada, gauge])
b1, b2, b3 = more = enrol(ada, "archive", ["b1", "b2", "b3"], proxied=True)
split([a3], [a1, a2, ada, gauge, *more])
for archive in more:
    archive.start()
time.sleep(4)
ada("remove", "a3", "--force", "--not-stolen", "--yes")
settle(ada, [a1, a2, *more])
time.sleep(6)
gauge("sync")
split([a3], [a1, a2, b1, gauge], [ada, b2, b3])
gauge.put("level.csv", b"new", "--wait")

for archive in a1, a2, b1:
    archive.stop(signal.SIGKILL)
a1.restore(backup)
shutil.rmtree(a2.dir / "data")
split(*([[a3, a1]] if FAULT else [[a3], [a1]]), [ada, b2, b3, a2])
a1.start()
time.sleep(8)
split([a3], [a1, a2, ada, b2, b3])
a2.start()
time.sleep(20)
read = ada("get", "gauge/level.csv", ok=False)
verdict(
    read.rc == 1 or read.rc == 0 and read.out != b"new",
    f"after `put --wait` of b'new', get exits {read.rc} with {read.out!r} and the warning {read.err[:60]!r}",
)
