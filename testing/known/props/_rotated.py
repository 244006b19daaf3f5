"""A log that gains rows, and is compressed by its rotation, while its gateway is stopped for an upgrade."""

import collections
import gzip

from _known import BIN, FAULT, Mesh, append, rows, until
from _needs import old


def missing_and_doubled_rows():
    """With --control, the new program has run once before the rotation."""
    mesh = Mesh(program=old("090a275"))
    gauge, log = mesh.gauge, mesh.logger / "level.csv"
    gauge.watch(mesh.logger)
    for first, last in (1, 490), (491, 500):
        append(log, rows(first, last))
        until(lambda: gauge("sync") and mesh.ada.may("get", "gauge/level.csv").out == log.read_bytes(), "not saved")
    for node in mesh.nodes:
        node.stop()
        node.program = BIN
    for archive in mesh.A:
        archive.start()
    if not FAULT:
        gauge.watch(mesh.logger), gauge.settle(2), gauge.stop()
    append(log, rows(501, 600))
    (mesh.logger / "level.csv.1.gz").write_bytes(gzip.compress(log.read_bytes()))
    log.unlink()
    append(log, rows(601, 700))
    gauge.watch(mesh.logger)
    want = collections.Counter(rows(1, 700).splitlines())
    for _ in range(20):
        gauge.settle(2)
        logs = [gzip.decompress(data) if name.endswith(".gz") else data for name, data in mesh.files()[0].items()]
        got = collections.Counter(b"".join(logs).splitlines())
        if not want - got:
            break
    return (want - got).total(), (got - want).total()
