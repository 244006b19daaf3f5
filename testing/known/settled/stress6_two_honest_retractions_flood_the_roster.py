"""Two honest admins who each retract one faulty station's files stop the whole fleet, and only the recovery phrase ends
that.

A sensor has written a bad file each minute for three weeks. Two admins each retract those, one of them while offline.
Each `retract` exits 0 with no warning. Once the two meet, the roster is over its bound and counts as flooded. No
gateway publishes, no stolen gateway can be removed, and the members keep different rosters.

That breaks B5, B9, P6 and P76. Right: the retractions fit, or one is refused; and afterwards a write is replicated, and
a removal works. With --control only one admin retracts. A run takes two to five minutes.
"""

# Play: 600 s, race, heavy

from _stress import *

COUNT = 30_000
ada, [faulty, gauge, stolen], archives = mesh(3, ("faulty", "gauge", "stolen"))
[ben] = enrol(ada, "analyst", ["ben"], "--admin")
ids = [
    it["id"]
    for it in faulty.j("put", "--wait", "--tar", "-", data=tar((f"{n}.csv", b"%d,-9999\n" % n) for n in range(COUNT)))
]
ben("pin", "faulty/", limit=600)
behind_a_link(ben).link.block(archives)


def retract(admin):
    for at in range(0, COUNT, 10_000):
        run = admin(
            "retract", *(["--sync-timeout", "0s"] if admin is ben else []), *ids[at : at + 10_000], ok=False, limit=600
        )
        say(admin, "retract:", run.rc, run.err[-200:])
        assert run.rc != 3


each(retract, [ada, ben] if FAULT else [ada])
ben.link.block([])
ben("sync", "--timeout", "20s", ok=False)
ada("sync", "--timeout", "20s", ok=False)
gauge.put("level", b"1.42")
sync = gauge("sync", "--timeout", "30s", ok=False)
removal = ada("remove", "stolen", "--yes", "--trust-nothing", ok=False)
ben("sync", "--timeout", "20s", ok=False)
digests = {it.status()["roster"]["digest"] for it in [ada, ben, *archives]}
say(
    "sync:",
    sync.err,
    "| remove:",
    removal.err,
    "| alerts:",
    [(it["code"], it["message"]) for it in gauge.status()["alerts"]],
)
verdict(
    sync.rc or removal.rc or len(digests) > 1,
    f"another gateway's sync exits {sync.rc}, a removal exits {removal.rc}, and there are {len(digests)} rosters",
)
