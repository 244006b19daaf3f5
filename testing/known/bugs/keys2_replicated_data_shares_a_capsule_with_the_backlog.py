"""A gateway replicates a reading, loses its link, and saves another in the same run. A thief takes its card and a laptop.
Those two open the replicated reading, with no archive's seals, since it shares a capsule with the backlog (P70).

Right: they open only the backlog. With --control the card is one of a later run, after the laptop's removal and the erasure.
"""

# Play: 20 s, race

from _keys import *

ada, archives = mesh(3, "--retire-after", "1s")
ben = enrol(ada, "analyst", [Node("ben")])
gauge = enrol(ada, "gateway", [Node("gauge")])
settle(ada, archives)
gauge.start().put("replicated.csv", b"secret reading\n", "--wait")
ben("sync")
stolen = copy_of(ben, "stolen")
for archive in archives:
    archive.stop()
gauge.put("backlog.csv", b"unsent reading\n")
gauge.stop()
for archive in archives:
    archive.start()

ada.start()
ada("remove", "ben", "--trust-nothing", "--yes")
until(lambda: left_to_do(archives) == (0, 0) and not opened_by(stolen, [archives[0].dir], archives[0].dir), "no erasure")
if not FAULT:
    gauge.start()("sync")
    gauge.put("today.csv", b"after the removal\n", "--wait")
    time.sleep(3)
    gauge.stop()
card = copy_of(gauge, "card")
opened = opened_by(stolen, [card], card)
verdict("replicated.csv" in opened, f"the removed laptop and the gateway's card open {sorted(opened)}")
