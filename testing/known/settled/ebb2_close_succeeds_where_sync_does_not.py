"""`close` exits with 0, and says that all is sent, where `sync` exits with 3 because the card has the only copy of something.
The gateway is then retired with no doubt, and reads are short or old in silence.

That breaks P31, and "`close` ... so that it can be retired with no doubt". Right: it stays open, or the read warns.
With --control the node runs, and no base is lost.
"""

# Play: 40 s, steady

from _known import *


def retire(mesh, name, data, *flags):
    gauge, ada, stick = mesh.gauge, mesh.ada, mesh.root / "stick"
    closing = gauge.may("close", *flags, limit=200)
    if closing.rc:
        return False, f"close: {said(closing)}"
    flags and gauge.may("export", stick, "--offline") and ada("import", stick)
    gauge.stop()
    ada("remove", "gauge", "--not-stolen", "--yes")
    read = ada.may("get", f"gauge/{name}")
    return read.out != data and (is_silent(read) or name == "table.bin"), f"close: {said(closing)}; get: {said(read)}"


def node_is_stopped(*flags):
    mesh = Mesh()
    gauge, log = mesh.gauge, mesh.logger / "level.csv"
    gauge.configure(f'watch = "{mesh.logger}"')
    append(log, rows(1, 3)), gauge.start().settle()
    FAULT and gauge.stop()
    append(log, rows(4, 6))
    return retire(mesh, "level.csv", rows(1, 6), *flags)


def node_is_stopped_with_no_link():
    return node_is_stopped("--offline")


def delta_is_an_orphan():
    """The logger's file is whole, and would go again by itself."""
    mesh = Mesh()
    gauge, file, table = mesh.gauge, mesh.logger / "table.bin", bytearray(os.urandom(1_000_000))
    gauge.configure(f'watch = "{mesh.logger}"', 'watch-interval = "200ms"')
    radio = Firewall([gauge], mesh.A)
    gauge.start().deliver(file, table), gauge.settle(0), mesh.spread()
    radio.allow([])
    table[1000:1008] = b"the last"
    assert gauge.deliver(file, table)
    gauge.stop(), radio.allow(mesh.A)
    for archive in mesh.A if FAULT else []:
        flip(*archive.dir.glob("data/large/*"))
    FAULT and flip(*gauge.dir.glob("data/large/*"))
    return retire(mesh, "table.bin", table)


play(node_is_stopped, node_is_stopped_with_no_link, delta_is_an_orphan)
