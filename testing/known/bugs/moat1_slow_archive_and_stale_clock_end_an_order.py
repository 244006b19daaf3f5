"""One slow archive ends a day's order within seconds, on a gateway whose clock has stood still while it was off.

A gateway with no battery for its clock starts with the time at which it last stopped, here two days ago. It takes the order from an
archive that is three days slow. The others then tell the right time, and the order is `expired` for good. It is the rest of
sluice2, and breaks P134 and P29.

The cause: `Standing::take` (node/src/orders/standing.rs) sets `backdated_by` only if the archive's time is far ahead of the gateway's.
Otherwise it takes the two to agree, even if the archive is behind it by the whole length of the order, and dates the order back to the gateway's own clock.

Right: the order stays in force, as it does if that archive's clock is right (--control).
"""

# Play: 20 s, steady

from _known import *

mesh = Mesh()
gauge = mesh.gauge
radio, gauge.env = Firewall([gauge], mesh.A), clock("-2d")
gauge("sync")

# Any archive may be the gateway's own, so each in turn has the wrong clock.
for slow in mesh.A:
    slow.env = clock("-3d") if FAULT else {}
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
