"""Copies of a delta's base have rotted unnoticed, and `sync` confirms the delta. The archives whose copies were good then lose
their disks, and nobody can read it, though a whole file would have outlasted that.

That broke P3 and P5. Right: the new version can be read, or is not confirmed. With --control it is not like the old one.
"""

# Play: 40 s, race

from _known import *


def story(rotten, must_confirm):
    mesh = Mesh()
    gauge, file, table = mesh.gauge, mesh.logger / "table.bin", bytearray(os.urandom(3_000_000))
    Firewall([gauge], mesh.A[-1:])
    gauge.watch(mesh.logger)
    gauge.deliver(file, table), gauge.settle(0), mesh.spread()
    gauge.watch(mesh.logger)
    for archive in mesh.A[:rotten]:
        flip(*archive.dir.glob("data/large/*"))
    table[100_000:100_013] = b"a new reading"
    gauge.deliver(file, table if FAULT else os.urandom(3_000_000))
    sync = gauge.may("sync", "--timeout", "60s")
    sent = gauge.status()["link"]["sent"]
    gauge.stop()
    for archive in mesh.A[rotten:]:
        archive.stop()
    for archive in mesh.A[rotten:]:
        archive.wipe()
    read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
    is_wrong = sync.rc == 0 and read.out != file.read_bytes()
    is_wasteful = must_confirm and FAULT and (sent > 1_000_000 or "as a change" in sync.err)
    return is_wrong or is_wasteful, f"{sent} bytes were sent; sync: {said(sync)}; get --stale: {said(read)}"


def one_is_rotten():
    return story(1, True)


def one_is_good():
    return story(2, True)


def all_are_rotten():
    return story(3, False)


def two_are_rotten_and_dark():
    """Nothing repairs the copies of archives that only sleep. Their claims were once believed."""
    mesh = Mesh(9, request=lambda n: ["--room", "1GB", "--sleeps"])
    gauge, file, table = mesh.gauge, mesh.logger / "table.bin", bytearray(os.urandom(1_000_000))
    mesh.ada("copies", "3", "--yes")
    mesh.settle()
    gauge.watch(mesh.logger)
    gauge.deliver(file, table), gauge.settle(0), mesh.spread()
    good, *rotten = [it for it in mesh.A if list(it.dir.glob("data/large/*"))]
    for archive in rotten:
        archive.stop()
        flip(*archive.dir.glob("data/large/*"))
    table[1000:1100] = os.urandom(100)
    gauge.deliver(file, table if FAULT else os.urandom(1_000_000))
    until(lambda: gauge.may("sync", "--timeout", "30s").rc == 0, "it is not confirmed", 90)
    gauge.stop(), good.wipe()
    for archive in rotten:
        archive.start()
    read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
    return read.out != file.read_bytes(), f"get --stale: {said(read)}"


play(two_are_rotten_and_dark, one_is_rotten, one_is_good, all_are_rotten)
