"""A release passes its trial, and then hangs before its first call. The launcher has become that program, so nothing watches it.
The gateway saves nothing, and never hears of the fix that is rolled out. Somebody must go there (P151, P154).

Right: the fix is run. A watchdog would need a limit of its own in the file of times. With --control the release does not hang.
"""

# Play: 55 s, race

from pathlib import Path

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault, hung = Vault(mesh, [gauge]), mesh.root / "hung"
    gauge.start()
    vault.roll_out(f'[ "$4" = --on-trial ] || {{ touch {hung}; exec sleep 86400; }}' if FAULT else "")
    until(lambda: hung.exists() if FAULT else vault.standing(gauge) == ("running", 1), "it is not proved")
    vault.roll_out(step=2)
    is_fixed = within(40, lambda: vault.standing(gauge) == ("running", 2))
    program = Path(f"/proc/{gauge.process.pid}/comm").read_text()
    verdict(is_fixed, f"the office sees {vault.standing(gauge)}, and the service's own process is {program}")
