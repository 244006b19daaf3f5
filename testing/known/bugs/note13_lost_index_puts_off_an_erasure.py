"""A laptop is stolen and removed, and the rewrap ends. An archive loses its index late in `retire-after`, so that period begins again.
When the other archives have erased the old seals, the laptop still opens the history with this one's disk (P93).

Right: it erases them when the others do. With --control it is only started again.
"""

# Play: 55 s, race

from _keys import *

GRACE = 30
ada, archives = mesh(3, "--retire-after", f"{GRACE}s")
ben = enrol(ada, "analyst", [Node("ben")])
gauge = enrol(ada, "gateway", [Node("gauge")])
gauge.put("level.csv", b"secret reading\n", "--wait")
ben("sync")
stolen, (archive, *others) = copy_of(ben, "stolen"), archives
ada.start()
ada("remove", "ben", "--trust-nothing", "--yes")
until(lambda: all(left_to_do([it])[0] == 0 < left_to_do([it])[1] for it in archives), "the rewrap does not end")
time.sleep(GRACE * 0.8)

archive.stop()
for index in archive.dir.glob("data/index*") if FAULT else []:
    shutil.rmtree(index) if index.is_dir() else index.unlink()
archive.start()
until(lambda: left_to_do(others) == (0, 0), "the others erase nothing")
time.sleep(GRACE * 0.3)
disk = copy_of(archive, "disk")
opened = opened_by(stolen, [disk], disk)
verdict(opened, f"well after the others' erasure, the removed laptop opens {sorted(opened)} on its disk")
