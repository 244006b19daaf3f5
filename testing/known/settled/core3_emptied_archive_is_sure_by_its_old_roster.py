"""An archive that comes back with an empty disk counts as caught up without having heard anybody, and a read is old in
silence.

Five archives are admitted one at a time, and a1's `identity` folder is backed up as it joins. A new version of a file
is confirmed by `put --wait` while a4 and a5 are cut off. Then a1 and a2 lose their data, and a1's `identity` is put
back, as the handbook says. The roster in that backup names only a1, so a1 makes a "certain read" of itself as it
starts. It stays sure when it learns of the other four, and a2 then catches up on its word. With only a3 dark, a laptop
gives the old version, with exit 0 and no warning.

That breaks B15 ("a node that comes back with an old or empty disk catches up before it votes or answers"), P25, P31,
P34, and DESIGN.md's "an archive that has just started is unsure until it has made a certain read of its own", with only
the two lost disks that it allows. Right would be for the read to give the new version, or to exit 3.

With --control the backup of `identity` is taken after all five have been admitted.
"""

# Play: 15 s, race

from _core import *

ada = found(proxied=True)
archives = enrol(ada, "archive", ["a1"], proxied=True)
backup = archives[0].image("identity")
for number in range(2, 6):
    archives += enrol(ada, "archive", [f"a{number}"], proxied=True)
(gauge,) = enrol(ada, "gateway", ["gauge"], proxied=True)
a1, a2, a3, a4, a5 = [it.start() for it in archives]
settle(ada, archives)
holds = lambda some, count: all(it.status()["objects"]["held"] == count for it in some)
gauge.put("level.csv", b"old", "--wait")
assert within(40, lambda: holds(archives, 1))
for it in archives:
    it("sync")
if not FAULT:
    backup = a1.image("identity")

split([a1, a2, a3, gauge], [a4, a5, ada])
gauge.put("level.csv", b"new", "--wait")

for it in a1, a2, a3:
    it.stop(signal.SIGKILL)
a1.restore(backup, "identity")
behind_a_link(a1)
shutil.rmtree(a2.dir / "data")
split(archives + [ada])
a1.start(), a2.start()
time.sleep(8)

read = ada("get", "gauge/level.csv", ok=False)
is_wrong = read.rc == 1 or read.rc == 0 and read.out != b"new"
verdict(
    is_wrong, f"after `put --wait` of b'new', get exits {read.rc} with {read.out!r} and the warning {read.err[:100]!r}"
)
