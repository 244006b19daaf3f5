"""An archive that never runs for 1/64 of `retire-after` on end never erases a removed laptop's seals, though it stops
cleanly.

With the default of a week that is 2.6 hours: a home server that is on for two hours each evening. The time that it has
served is stored only after that long, and not at a clean stop, so each run begins at nought. Here `retire-after` is 96
s, and each run takes 1.2 s.

That breaks P93: "After the rewrap and `retire-after`, the removed laptop with an honest archive's whole disk opens
nothing but what it had pinned". Right: erased once the runs add up to `retire-after`. With --control each run takes 10
s.
"""

# Play: 165 s, race

from _keys import *

GRACE = 96
ada, archives = mesh(4, "--retire-after", f"{GRACE}s")
ben, gauge, home = enrol(ada, "analyst", [Node("ben")]), enrol(ada, "gateway", [Node("gauge")]), archives[-1]
saved = {f"day-{n}.csv": f"secret reading {n}\n".encode() for n in range(5)}
for name, data in saved.items():
    gauge.put(name, data, "--wait")
ben("sync")
home("sync")
stolen = copy_of(ben, "stolen")
assert opened_by(stolen, [home.dir], home.dir) == saved and not opened_by(stolen, [], home.dir)

ada.start()
ada("remove", "ben", "--trust-nothing", "--yes")
assert within(30, lambda: left_to_do(archives)[0] == 0)
served = 0
while served < GRACE * 1.5:
    home.stop()
    home.start()
    time.sleep(run := 1.2 if FAULT else 10)
    served += run
disk = copy_of(home, "disk")
opened = opened_by(stolen, [disk], disk)
verdict(
    opened,
    f"after {served:.0f} s of running, with retire-after {GRACE} s, the removed laptop opens {len(opened)} of {len(saved)} files on "
    f"that archive's disk; the others have {left_to_do(archives[:-1])[1]} to erase; the admin's alerts: {[it['code'] for it in ada.status()['alerts']]}",
)
