"""Each later removal of a laptop starts `retire-after` again for the seals that a stolen laptop
opens.

A laptop is stolen and removed, and the rewrap ends. Spare laptops are then retired one by one, a little more often
than `retire-after`, and each rewrap ends too. Four times `retire-after` later, the stolen laptop still opens all the
history with an honest archive's disk. With the default of a week, one removal a week keeps that so for ever.

That breaks P93: "After the rewrap and `retire-after`, the removed laptop with an honest archive's whole disk opens
nothing but what it had pinned", and the handbook's "A week later, the archives erase the old keys". It would be right
to erase the stolen laptop's seals `retire-after` after the first rewrap that replaced them. With --control no other
is removed.
"""

# Play: 55 s, race

from _keys import *

GRACE = 12
ada, archives = mesh(3, "--retire-after", f"{GRACE}s")
ben = enrol(ada, "analyst", [Node("ben")])
gauge = enrol(ada, "gateway", [Node("gauge")])
spares = enrol(ada, "analyst", [Node(f"spare-{n}") for n in range(6)])
saved = {f"day-{n}.csv": f"secret reading {n}\n".encode() for n in range(5)}
for name, data in saved.items():
    gauge.put(name, data, "--wait")
ben("sync")
stolen = copy_of(ben, "stolen")
assert opened_by(stolen, [archives[0].dir], archives[0].dir) == saved and not opened_by(stolen, [], archives[0].dir)

ada.start()
ada("remove", "ben", "--trust-nothing", "--yes")
assert within(30, lambda: left_to_do(archives)[0] == 0)
rewrapped = time.monotonic()
for spare in spares:
    time.sleep(max(0, rewrapped + (spares.index(spare) + 1) * GRACE * 0.6 - time.monotonic()))
    if FAULT:
        ada("remove", spare.name, "--not-stolen", "--unclosed", "--yes")
        assert within(30, lambda: left_to_do(archives)[0] == 0)
time.sleep(GRACE * 0.4)

disk = copy_of(archives[0], "disk")
opened, waited = opened_by(stolen, [disk], disk), time.monotonic() - rewrapped
verdict(
    opened,
    f"{waited:.0f} s after the rewrap, with retire-after {GRACE} s, the removed laptop opens {len(opened)} of {len(saved)} "
    f"files on an honest archive's disk: {sorted(opened.values())[:1]}",
)
