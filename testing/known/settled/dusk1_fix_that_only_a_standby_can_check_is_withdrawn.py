"""While a proved release could not start, the office admitted an admin, who rolled out the fix.

Only the standby had that admission. So the fix found no rollout that asked for it, and went back as `withdrawn`. A new
release key did the same. With --setting, `config.toml` has a line that only the later release knows, and no standby started.

Right: the fix passes its first trial. With --control the first admin rolls it out.
"""

# Play: 25 s, steady, --setting

import sys

from ..mesh import Mesh
from ..outcome import FAULT, expect, until, verdict
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault = Vault(mesh, [gauge])
    gauge.start()
    vault.roll_out('[ "$4" = --on-trial ] || exit 1')
    until(lambda: gauge.process.poll() is not None, "it is not proved")
    gauge.stop()
    [ben] = mesh.enrol("analyst", ["ben"], "--admin")
    mesh.settle()
    settings = gauge.dir / "config.toml"
    if FAULT and "--setting" in sys.argv:
        gauge.configure("later-setting = 1")
    # This stands for a release that knows the setting.
    vault.roll_out(f"rm -f {settings}", step=2, by=ben if FAULT else None)
    expect(any(gauge.try_start() is None for _ in range(30)), "thirty starts in a row have failed")
    until(lambda: gauge.process.poll() is not None or vault.standing(gauge) == ("running", 2), "the trial does not end")
    verdict(gauge.process.poll() is None, "the fix has gone back")
