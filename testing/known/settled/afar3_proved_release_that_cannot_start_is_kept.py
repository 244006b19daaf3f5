"""A release passes its trial, and fails in what only a proved program does, such as raising the folder's version.

The launcher runs it at every start, so the gateway hears of no fix. Right: the fix that is rolled out next is run.
"""

# Play: 25 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault = Vault(mesh, [gauge])
    gauge.start()
    vault.roll_out('[ "$4" = --on-trial ] || exit 1' if FAULT else "")
    until(lambda: gauge.process.poll() is not None or vault.standing(gauge) == ("running", 1), "it is not proved")
    gauge.stop()
    # As systemd would.
    if FAULT:
        # The release may have raised the folder's version before it failed.
        (gauge.dir / "data" / "version-99").touch()
        until(lambda: gauge.try_start() and vault.standing(gauge) == ("failing", 1), "the office is not told")
        (gauge.dir / "data" / "version-99").unlink()
    vault.roll_out(step=2)
    has_started = any(gauge.try_start() is None for _ in range(30))
    if has_started:
        vault.wait_for(gauge, "running", 2)
    verdict(has_started, "thirty starts in a row have failed")
