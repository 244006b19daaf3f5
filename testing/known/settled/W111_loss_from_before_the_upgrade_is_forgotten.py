"""A gateway of an earlier release reports that a file's latest version has rotted on its card, and never runs again.
After the archives and the laptop are upgraded, reads give the older version with no warning. That breaks P40 and P105.

Right: they warn or exit 3, as they do if the gateway was upgraded first (--control).
"""

# Play: 10 s, race, from_313f794

from _known import *


def story(gateways, others):
    mesh = Mesh(program=old(gateways) if FAULT else BIN)
    gauge = mesh.gauge
    gauge.put("level.txt", b"old", "--wait")

    def upgrade(program):
        for node in [mesh.ada, *mesh.A]:
            node.program = program
            node.p and node.restart()
        mesh.settle()

    FAULT and upgrade(old(others))
    radio = Firewall([gauge], [])
    gauge.put("level.txt", noise(9000))
    rot_unsent(gauge)
    radio.allow(mesh.A)
    gauge.start()
    until(
        lambda: gauge.may("sync", "--timeout", "5s") and all("gateway_saved_lost" in it.alerts() for it in mesh.A),
        "the archives hear of no loss",
        40,
    )
    gauge.stop()
    before = mesh.ada.may("get", "gauge/level.txt")
    upgrade(BIN)
    within(20, lambda: mesh.ada.may("get", "gauge/level.txt").rc == 0)
    after = mesh.ada.may("get", "gauge/level.txt")
    return is_silent(
        after
    ), f"before the upgrade: {said(before)}; after: {said(after)}; an archive's alerts: {mesh.A[0].alerts()}"


def from_313f794():
    return story("313f794", "313f794")


def gateway_of_313f794_and_archives_of_090a275():
    return story("313f794", "090a275")


def from_090a275():
    return story("090a275", "090a275")


play(from_313f794, gateway_of_313f794_and_archives_of_090a275, from_090a275)
