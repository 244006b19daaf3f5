"""A gateway with `--keep all` has the only copy of a confirmed write, never sends it again, and its `sync` exits 0.

Every archive is put back from a backup, as in K9, so none knows of the write. A visit of such a gateway offers its runs only
once a welcome has called something gone (`can_mend` in sync/src/publisher/session.rs), which no archive can. It does not ask
about the write either, since `landed_and_dropped` (publisher/forgotten.rs) leaves out what the store has. And
`has_offered_last_copies` (engine/goals.rs), the cure of tide8, is only for laptops. So nothing raises an alert, and reads
give the older version with no warning, for good. With `--laptop` the writer is an ordinary laptop, and fares the same: its
`sync` does make a visit, but that offers nothing either. A laptop does raise `below_three` while it runs.

That breaks P4, P18, P19 and B4, and "if every copy of some data is lost, its gateway sends it again while it still has it".
It would be right to send it again, as the control's gateway does, which keeps only its own data.
"""

# Play: 50 s, race, --laptop

from _known import *

mesh, backups, new = Mesh(), [], os.urandom(50_000)
is_laptop = FAULT and "--laptop" in sys.argv
gauge = mesh.analyst("writer").start() if is_laptop else mesh.gauge.start("--keep", "all" if FAULT else "own")
gauge.put("level.bin", b"old", "--wait")
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
gauge.put("level.bin", new, "--wait")
for archive in mesh.A:
    archive.stop()
for archive, backup in zip(mesh.A, backups):
    archive.restore(backup)
    archive.start()
mesh.settle()


def is_right():
    global sync, read
    sync, read = gauge.may("sync", "--timeout", "10s"), mesh.ada.may("get", f"{gauge.name}/level.bin")
    return read.out == new or sync.rc and not is_silent(read) or time.sleep(2)


is_wrong = not within(40, is_right)
alerts = [code for it in [gauge, *mesh.A] for code in it.alerts()]
verdict(is_wrong, f"the writer's sync exits {sync.rc}; alerts {alerts}; get: {said(read)}")
