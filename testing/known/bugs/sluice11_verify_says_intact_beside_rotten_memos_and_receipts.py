"""One bit flips in a gateway's memo of a watched file, and one in the receipts that a laptop keeps for a courier.

`verify` says "Intact" on both. The laptop's next export then leaves those receipts out in silence, so the gateway keeps
its data for another trip. Right: `verify` exits 3.
"""

# Play: 10 s, steady

import os

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict

with Mesh() as mesh:
    (gauge, far), admin, logger = mesh.usual(gateways=("gauge", "far")), mesh.admin, mesh.folder()
    (logger / "state.bin").write_bytes(os.urandom(1_000_000))
    gauge.start("--watch", logger, "--watch-interval", "200ms")
    until(lambda: gauge.call("sync") and list(gauge.dir.glob("data/memos/*")), "no memo is made")
    gauge.stop()
    far.put("level.csv", b"1.42\n")
    far.call("export", "--offline", mesh.root / "inward")
    admin.call("import", mesh.root / "inward")

    passed = []
    for node, pattern in (gauge, "data/memos/*"), (admin, "data/courier/*-*"):
        paths = list(node.dir.glob(pattern))
        setup(paths, f"{node.name} has no {pattern}")
        data = bytearray(paths[0].read_bytes())
        data[len(data) // 2] ^= 4 * FAULT
        paths[0].write_bytes(data)
        if node.call("verify", check=False).returncode != (3 if FAULT else 0):
            passed.append(pattern)
    receipts = admin.lines("export", mesh.root / "outward")[0]["receipts"]
    verdict(not passed, f"verify exits 0 beside rot in {passed}, and the next export has {receipts} sets of receipts")
