"""`sync` exits 3 on data that is announced, if two of three archives cannot reach each other.

All three archives are up, the gateway reaches all, and one archive reaches both others. The gateway's own archive
gathers the three signatures of a confirmation only from those that it is connected to, so it says no.

That breaks P4 and P14. Right: every one exits 0. With --control no link is broken.
"""

# Play: 10 s, race

from _stress import *

ada, gateways, archives = mesh(3, [f"g{n}" for n in range(8)], proxied=True)
for it in gateways:
    it.start()("sync")
    it.put("level", b"1.42")
assert within(30, lambda: len(ada.j("ls")) == 8 and not any(it.status()["objects"]["unreplicated"] for it in gateways))
if FAULT:
    archives[1].link.block([archives[2]])
    archives[2].link.block([archives[1]])
time.sleep(3)
codes = each(lambda it: it("sync", "--timeout", "60s", ok=False).rc, gateways)
verdict(any(codes), f"exit codes of sync, for writes that a certain read has already listed: {codes}")
