"""Under shares, a home server that slept through a rewrap keeps the seals that the removed laptop opens.

A station's keepers are home servers that only dial, and the rented archive that it uploaded to has been drained and
removed. One home is off while a stolen laptop is removed. The admin waits for "0 to rewrap", and shuts the laptop, as
the handbook says. The home wakes. Only the other homes have its rewraps, and it cannot connect to them, so it never
erases its old seals.

That breaks P93 and P15. Right: it gets the rewraps through another archive and erases, or the laptop does not show 0.
With --control the rented archive stays.
"""

# Play: 75 s, race

from _share import *

lap, rented, homes, [gauge] = mesh_with_homes(flags=["--retire-after", "2s"])
A = rented + homes
analyst(lap, "stolen")("sync")
gauge.put("f", b"secret", "--wait")
assert within(30, lambda: all(h.held() == 1 for h in homes))
if FAULT:
    retire(lap, A, [a for a in rented if a.held()])
is_closed = lambda nodes: not any(any(n.status()["access"].values()) for n in nodes)
assert within(60, lambda: is_closed(A + [lap]))
homes[0].stop()
time.sleep(7)
lap("remove", "stolen", "--trust-nothing", "--yes")
settle(lap, A)
assert within(60, lambda: is_closed(homes[1:]))
if not within(20, lambda: is_closed([lap])):
    verdict(False, "while the home is off, the laptop says that the rewrap goes on")
lap.stop()
homes[0].start()
time.sleep(5)
verdict(
    not within(40, lambda: is_closed(homes[:1])),
    f"the laptop showed 0 to rewrap and 0 to erase; with retire-after 2s, the home that woke is "
    f"{homes[0].status()['state']} and shows {homes[0].status()['access']}",
)
