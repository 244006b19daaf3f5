"""An upgraded gateway loses power five times, each within a minute of its start. Its launcher took that for a crash loop, and
stood by at the fourth start, with the watched folder unscanned. That broke P58.

Right: every start runs the upgraded program. With --same-boot the kills are crashes, and the launcher must stand by.
"""

# Play: 30 s, steady

import signal
import subprocess
import sys
import uuid

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict
from ..releases import Vault

is_crashing = "--same-boot" in sys.argv

with Mesh() as mesh:
    [gauge] = mesh.usual()
    vault, boot = Vault(mesh, [gauge]), mesh.root / "boot"
    boot.write_text(str(uuid.uuid4()))
    subprocess.run(["mount", "--bind", boot, "/proc/sys/kernel/random/boot_id"], check=True)
    gauge.start()
    vault.roll_out()
    vault.wait_for(gauge, "running", 1)
    gauge.stop()
    # A power cut comes before the program has forgotten its start.
    vault.sound.with_suffix(".times").write_text("0 6000000 0 0")
    has_stood_by = lambda: "looks for a fix" in gauge.log.read_text()
    for _ in range(5):
        gauge.launch()
        until(lambda: has_stood_by() or not gauge.is_starting(), "it does not start")
        gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
        if not is_crashing:
            boot.write_text(str(uuid.uuid4()))
    verdict(has_stood_by() == is_crashing, f"the gateway has {'never ' * is_crashing}stood by")
