"""A gateway is shown a restatement ahead of its past, and every copy of that is then lost. It sends nothing from then
on, even after a second restatement, until somebody goes there and deletes a file. It breaks P6 and P91.

Right: its file arrives after the second restatement, as it does if the gateway was never shown the first (--control).
"""

# Play: 25 s, steady

from ..lost_restatement import save_after_two_restatements
from ..mesh import Mesh, alerts
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    gauge = save_after_two_restatements(mesh, is_first_shown=FAULT)
    gauge.call("sync", "--timeout", "10s", check=False)
    verdict(mesh.read("gauge/level").stdout == b"1.42", f"nothing arrives, with the alerts {alerts(gauge)}")
