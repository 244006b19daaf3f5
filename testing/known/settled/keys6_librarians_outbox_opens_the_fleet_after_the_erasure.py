"""A librarian whose round is cut short keeps, in its outbox, a seal that opens every station's history for good.

Ben is the librarian, and has no pin. One round ends. During the next, one of three archives is down, so the new sheets
are not replicated (a lost link does the same). Ben shuts the laptop down cleanly, and it is stolen. Its outbox still
has the library's capsule with its reader seal, which the laptop's own keys open. That capsule also covers the earlier
round's sheets, and those have the keys of the gateways' objects. So after the removal, the rewrap and the erasure, the
laptop with an honest archive's disk opens the files of every station, none of which was ever read or pinned there.

That breaks P93 ("the removed laptop with an honest archive's whole disk opens nothing but what it had pinned") and P73
("A laptop with no pin stores no seal, seed or object key"). It would be right if it opened none. With --control no
archive is down.
"""

# Play: 15 s, race

from _keys import *

ada, archives = mesh(3, "--retire-after", "1s")
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
gateways, saved = enrol(ada, "gateway", [Node("weir"), Node("ford"), Node("mill")]), {}
ada("librarian", "appoint", "ben")
for gateway in gateways:
    for day in range(4):
        name = f"{gateway.name}-{day}.csv"
        saved[name] = f"secret reading {name}\n".encode()
        gateway.put(name, saved[name], "--wait")
ben.start()
ben("sync"), ben("librarian", "update")
gateways[0].put("new.csv", b"one more\n", "--wait")

if FAULT:
    archives[2].stop()
ben("librarian", "update", limit=5, ok=False, may_hang=True)  # As the running node does each hour.
ben.stop()
stolen = copy_of(ben, "stolen")
if FAULT:
    archives[2].start()

ada.start()
ada("sync"), ada("remove", "ben", "--trust-nothing", "--yes")
assert within(60, lambda: left_to_do(archives) == (0, 0))
time.sleep(3)
assert within(60, lambda: left_to_do(archives) == (0, 0))
disk = copy_of(archives[0], "disk")
opened = [name for name, data in opened_by(stolen, [disk], disk).items() if saved.get(name) == data]
verdict(
    opened,
    f"after the rewrap and the erasure, the removed librarian opens {len(opened)} of {len(saved)} files on an honest "
    f"archive's disk, of the stations {sorted({name.split('-')[0] for name in opened})}",
)
