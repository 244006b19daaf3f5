"""A laptop that is put back from a backup publishes to a removed laptop, on the word of too few archives, where a
gateway waits.

Three of eight archives are off while the stolen `ben` is removed. The removal is announced, and the laptop `cy` has
seen it. `cy` is then put back from a backup that was taken while it ran, and can reach only those three. Its read of
the roster is not certain, and it knows that its last run did not end cleanly. It publishes all the same, and the thief
opens the new file.

That breaks B7, B15 and P25. It is not T05, which takes the image of a clean stop: a gateway with this history sends
nothing, which is what --control plays. Right: the laptop waits too.
"""

# Play: 10 s, race

from _keys import *

ada, archives = mesh(8)
ben, cy = enrol(ada, "analyst", [Node("ben")]), enrol(ada, "analyst" if FAULT else "gateway", [Node("cy")])
cy.start().put("old.txt", b"old", "--wait")
ben("sync")
digest = lambda node: node.status()["roster"]["digest"]
assert within(30, lambda: all(digest(it) == digest(ada) for it in archives))
stolen, backup = copy_of(ben, "stolen"), copy_of(cy, "backup")
unaware, aware = archives[:3], archives[3:]
for archive in unaware:
    archive.stop()
assert ada.j("remove", "ben", "--trust-nothing", "--yes", "--sync-timeout", "20s")[-1]["announced"]
cy("sync")
assert within(20, lambda: digest(cy) == digest(ada))

cy.stop()
shutil.rmtree(cy.dir)
backup.rename(cy.dir)
for archive in aware:
    archive.stop()
for archive in unaware:
    archive.start()
cy.start().put("new.txt", b"written after the removal")
sync = cy("sync", "--timeout", "30s", ok=False)
disks = [copy_of(it, f"disk-{it.name}") for it in unaware]
opened = {name for disk in disks for name in opened_by(stolen, [disk], disk)}
assert "old.txt" in opened
verdict("new.txt" in opened, f"the removed laptop opens {sorted(opened)}; sync exits {sync.rc}: {sync.err[:140]!r}")
