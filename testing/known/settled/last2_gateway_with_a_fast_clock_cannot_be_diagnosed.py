"""A gateway's clock is forty days ahead. It takes each question of `diagnose` for one whose week has passed.

The command fails, and says why. That breaks P139, and P29 (no rule depends on a clock being right). Right: it answers.
"""

# Play: 5 s, steady

from ...fleet import shim
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    clock = shim.Shim(shim.build(mesh.root / "shim.so"), mesh.root / "shim")
    clock.set_clock(40 * 86400 * FAULT)
    gauge.env |= clock.env
    gauge.start()
    gauge.put("level.csv", b"1.42\n", "--wait")
    gauge.call("sync")
    while (asked := mesh.admin.call("diagnose", "gauge", check=False)).returncode == 3:  # It has not answered yet.
        gauge.call("sync")
    verdict(asked.returncode == 0, f"diagnose: {said(asked)}")
