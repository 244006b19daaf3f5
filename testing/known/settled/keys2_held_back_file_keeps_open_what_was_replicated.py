"""A file that is held back keeps the seal of its whole capsule on the gateway's card, and so keeps open all that was
replicated under that capsule in the other logs.

A gateway has `hold-back = ["*.mp4"]`, as in PRIORITIES.md, and on each of six days (here, starts) saves one video and
some readings. The readings are replicated at once. A laptop is then stolen and removed, the rewrap ends, and the
archives erase the old seals. The gateway hears of that, and has a new capsule. The stolen laptop with the gateway's
card still opens every reading of all six days, with no archive's help. That lasts for as long as the videos wait for a
courier.

That breaks P70: "A stolen gateway and a stolen laptop together cannot open what the gateway has replicated". The threat
model allows only the backlog itself, and "the current capsule, which is at most a day's". It would be right if they
opened only the videos. With --control no file is held back.
"""

# Play: 15 s, race

from _keys import *

ada, archives = mesh(3, "--retire-after", "1s")
ben = enrol(ada, "analyst", [Node("ben")])
gauge = enrol(ada, "gateway", [Node("gauge")])
if FAULT:
    gauge.configure('hold-back = ["*.mp4"]')
readings = {}
for day in range(6):
    gauge.start()
    for hour in range(3):
        name = f"day-{day}/{hour}.csv"
        readings[name] = f"secret reading {day} {hour}\n".encode()
        gauge.put(name, readings[name], "--wait")
    gauge.put(f"day-{day}/camera.mp4", os.urandom(100_000))
    gauge("sync", "--allow-held-back")
    gauge.stop()
ben("sync")
stolen = copy_of(ben, "stolen")

ada.start()
ada("remove", "ben", "--trust-nothing", "--yes")
assert within(60, lambda: left_to_do(archives) == (0, 0))
assert not opened_by(stolen, [archives[0].dir], archives[0].dir)
gauge.start()
gauge("sync", "--allow-held-back")
gauge.put("today.csv", b"after the removal\n", "--wait")
time.sleep(3)
gauge.stop()

card = copy_of(gauge, "card")
opened = [name for name, data in opened_by(stolen, [card], card).items() if readings.get(name) == data]
verdict(
    opened,
    f"the removed laptop and the gateway's card open {len(opened)} of {len(readings)} replicated readings, "
    f"of {len({name.split('/')[0] for name in opened})} earlier capsules",
)
