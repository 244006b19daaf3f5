"""One archive whose clock is two days slow ends a day's order within seconds, on a gateway with no clock.

The gateway takes the order from that archive, and notes that archive's time as the time at which it came. The others then tell
the right time, by which two days have passed, so the order is `expired` for good. Three of the four clocks that were set,
the admin's among them, were right. It is K59 in another form, and breaks P134 and P29.

The cause: `Station::as_addressee` (node/src/orders/station.rs) takes `now_s` from one archive, and `Timer::left_at`
(node/src/orders/timer.rs) counts from that `taken_at_s` if it is before `given_at_s`.

Right: the order stays in force, as it does if that archive's clock is right (--control). It should take two archives to
date an order back, as it does to end one.
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
gauge = mesh.gauge
radio, gauge.env = Firewall([gauge], mesh.A), clock("@1970-01-02 00:00:00")
gauge("sync")

# Any archive may be the gateway's own, so each in turn has the wrong clock.
for slow in mesh.A:
    slow.env = clock("-2d") if FAULT else {}
    slow.restart(), mesh.settle()
    order = mesh.ada.j("set", "gauge", "monthly-budget=5GB", "--for", "1d")[0]["order"]
    gauge("sync")
    slow.env = {}
    slow.restart(), mesh.settle()
    gauge.start()
    for archive in mesh.A:
        radio.allow([archive])
        gauge.may("sync", "--timeout", "2s")
    radio.allow(mesh.A)
    gauge("sync"), gauge.stop()
    [state] = [it["state"] for it in mesh.ada.j("orders") if it["order"] == order]
    if state != "applied":
        break
verdict(state != "applied", f"within a minute, the order of a day is {state}")
