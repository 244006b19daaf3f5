"""A gateway has seen a laptop's removal. Its card is put back from an image, and it then reaches only archives that
have not heard. It publishes to them, and the removed laptop reads that. That breaks B7, P77 and P78.

Right: it publishes nothing that the removed laptop opens.
"""

# Play: 20 s, race, not_announced

from _known import *


def story(archives):
    walls = []
    mesh = Mesh(
        archives, prepare=lambda it: walls.extend([Firewall(it.A[:3], it.A), Firewall([*it.A[3:], it.ada], it.A)])
    )
    gauge, ben, unaware, aware = mesh.gauge, mesh.analyst("ben"), mesh.A[:3], mesh.A[3:]
    gauge.start().put("before.txt", b"1", "--wait")
    ben("get", "gauge/before.txt")
    mesh.spread()
    gauge.stop()
    radio, _ = Firewall([gauge], aware), Firewall([ben], unaware)
    walls[0].allow(unaware)
    walls[1].allow(aware)
    card = gauge.image()
    announced = mesh.ada.j("remove", "ben", "--yes", "--not-stolen", "--sync-timeout", "8s")[0]["announced"]
    until(lambda: gauge.may("sync", "--timeout", "5s") and "ben" in gauge.removed(), "the gateway does not hear")
    FAULT and gauge.restore(card)
    radio.allow(unaware)
    secret = gauge.start().put("after.txt", b"secret")
    opens = within(40, lambda: ben.may("get", "--stale", secret).out == b"secret")
    return opens, f"the removal was announced: {announced}; the removed laptop reads what was published later: {opens}"


def not_announced():
    return story(5)


def announced_and_no_quorum_in_reach():
    return story(8)


play(not_announced, announced_and_no_quorum_in_reach)
