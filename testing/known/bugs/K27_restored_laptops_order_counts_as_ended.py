"""A laptop gives orders while its clock is days ahead, and is then put back from an earlier backup. An order that it gives
with no link has a serial which the gateway has long passed, so it is never carried out, and shows as `unknown`. It
breaks P130.

Right: it is applied, as it is if the laptop syncs first (--control).
"""

# Play: 30 s, steady

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge.start()
until(lambda: gauge("sync") and not ada.j("set", "gauge", "sync-interval=1m")[0]["awaiting_key"], "no key comes")
backup = ada.image()
for days in 1, 5:
    ada.env = clock(f"+{days}d")
    ada("set", "gauge", "sync-interval=1m", "--sync-timeout", "0s")
ada.env = {}
ada.start()
for minutes in range(2, 36):
    ada("set", "gauge", f"sync-interval={minutes}m")
gauge("sync")

ada.restore(backup)
FAULT or ada("sync")
order = ada.j("set", "gauge", "monthly-budget=9GB", "--sync-timeout", "0s")[0]["order"]
ada("sync"), gauge("sync")
state = lambda: next(it["state"] for it in ada.j("orders") if it["order"] == order)
verdict(not within(10, lambda: state() == "applied"), f"the order is {state()}")
