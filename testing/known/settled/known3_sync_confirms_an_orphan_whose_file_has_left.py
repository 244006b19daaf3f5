"""A gateway with no link saves a watched file as a delta of an earlier one, and the file then leaves the folder.
Meanwhile the earlier one is retracted, or lost, which the archives report. At the next visit `sync` exits 0, and says
nothing, though the new file cannot be read and will never be sent again. That breaks P4, P5, and "`put --wait` and
`sync` fail to say so" (KNOWN-LIMITS, Deltas).

Right: the file reads, as it does if it is still in the folder (--control), or `sync` fails.
"""

# Play: 20 s, race, base_is_retracted

from _known import *


def story(spoil):
    mesh = Mesh()
    gauge, first = mesh.gauge, os.urandom(3_000_000)
    radio, second = Firewall([gauge], mesh.A), first[:200_000] + b"new readings" + first[200_012:]
    gauge.watch(mesh.logger)
    (mesh.logger / "monday.bin").write_bytes(first)
    gauge.settle(1.5)
    radio.allow([])
    (mesh.logger / "tuesday.bin").write_bytes(second)
    until(lambda: gauge.count("unreplicated"), "nothing is saved")
    FAULT and (mesh.logger / "tuesday.bin").unlink()
    time.sleep(2)
    spoil(mesh)
    radio.allow(mesh.A)
    syncs = [time.sleep(2) or gauge.may("sync", "--timeout", "30s") for _ in range(4)]
    read = mesh.ada.may("get", "gauge/tuesday.bin")
    return (
        all(map(is_silent, syncs)) and read.out != second,
        f"four syncs exit {[it.rc for it in syncs]}; the gateway's alerts: {gauge.alerts()}; get: {said(read)}",
    )


def base_is_retracted():
    return story(lambda mesh: mesh.ada("retract", "gauge/monday.bin"))


def base_is_lost():
    def spoil(mesh):
        for large in mesh.root.glob("*/data/large/*"):
            large.unlink()
        for node in [*mesh.A, mesh.gauge]:
            node.may("verify")
        time.sleep(10)

    return story(spoil)


play(base_is_retracted, base_is_lost)
