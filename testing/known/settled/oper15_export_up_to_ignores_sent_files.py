"""A laptop's `export --up-to 1MB` writes every file that admins have sent to any gateway, however large.

So the file that must be imported first, with the removals and receipts, cannot be made to fit a small stick.
"""

from _ops import *

ada, A = mesh(3)
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync"), gauge("sync")
for n in range(4 * FAULT):
    (ROOT / f"firmware-{n}").write_bytes(os.urandom(5_000_000))
    ada("send", "gauge", ROOT / f"firmware-{n}")
ada("export", ROOT / "outward.courier", "--up-to", "1MB")
size = (ROOT / "outward.courier").stat().st_size
verdict(size > 7_000_000, f"the file has {size} bytes")
