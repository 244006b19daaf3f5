"""Under shares, a laptop shows "0 to rewrap" although a station's data has not been rewrapped anywhere.

All the archives are switched off and on, and a station's three holders come back later than the rest. A stolen laptop
is removed meanwhile. The admin's `status` says that nothing is left to rewrap, so the admin shuts the laptop, as the
handbook says. The holders return, have no rewrap, and so keep the seal that the thief's laptop opens, long after
`retire-after`.

That breaks P92 and P93. Right: `to_rewrap` stays above 0 until what is announced has been rewrapped, or the seals are
erased. With --control only the three holders are switched off.
"""

# Play: 50 s, race

from _share import *

A = [archive(f"a{i}", flags=["--retire-after", "2s"]) for i in range(9)]
lap, [gauge] = mesh(A, 3)
analyst(lap, "stolen")("sync")
id = gauge.put("f", b"secret", "--wait")
time.sleep(3)
H = holders(A, id)
assert len(H) == 3, H
lap.stop()
off = A if FAULT else H
for a in off:
    a.p.terminate()
for a in off:
    a.stop()
for a in off:
    if a not in H:
        a.start()
time.sleep(8)
lap.start()
settle(lap, A)
lap("remove", "stolen", "--trust-nothing", "--yes")
if not within(25, lambda: lap.status()["access"]["to_rewrap"] == 0):
    verdict(False, "while the holders are dark, the laptop says that the rewrap goes on")
time.sleep(3)
shown = lap.status()
lap.stop()
for a in H:
    a.start()
is_closed = within(25, lambda: not any(any(a.status()["access"].values()) for a in H))
verdict(
    not is_closed and not shown["access"]["to_rewrap"],
    f"the laptop showed {shown['access']}, with reads certain: {shown['reads']['certain']}. "
    f"25 s after their return, with retire-after 2s, the holders show {[a.status()['access'] for a in H]}",
)
