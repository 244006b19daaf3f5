"""Under shares, with a third of the archives dark, a watched file changes while holders of its last version are off.

Right: the new version reads, and `sync` succeeds. If one holder is left, the archives that stand in fetch the base from
it, and the radio carries only the change. With --control none is dark.
"""

# Play: 60 s, race

from _known import *


def story(dark):
    mesh = Mesh(9, request=lambda n: ["--room", "1GB"])
    gauge, file, table = mesh.gauge, mesh.logger / "table.bin", bytearray(os.urandom(1_000_000))
    mesh.ada("copies", "3", "--yes")
    mesh.settle()
    gauge.watch(mesh.logger)
    gauge.deliver(file, table), gauge.settle(0), mesh.spread()
    holders = [it for it in mesh.A if list(it.dir.glob("data/large/*"))]
    assert 3 <= len(holders) <= 4
    for archive in holders[:dark] * FAULT:
        archive.stop()
    before = gauge.status()["link"]["sent"]
    table[1000:1100] = os.urandom(100)
    gauge.deliver(file, table)
    is_synced = within(90, lambda: gauge.may("sync", "--timeout", "30s").rc == 0)
    sent, read = gauge.status()["link"]["sent"] - before, mesh.ada.may("get", "gauge/table.bin")
    return (
        not is_synced or read.out != table or dark < len(holders) and sent > 200_000,
        f"sync succeeds: {is_synced}, after {sent} bytes; get: {said(read)}",
    )


def one_is_left():
    return story(2)


def all_are_dark():
    return story(3)


play(one_is_left, all_are_dark)
