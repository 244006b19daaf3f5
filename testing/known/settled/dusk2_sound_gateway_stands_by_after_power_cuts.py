"""A sound, upgraded gateway loses power three times, each within a minute of its start, and its link is down.

The launcher takes that for a crash loop. The standby waits for twelve archives, which takes longer than a `put` waits.
It would also stay for as long as a patch takes to come. Right: the `put` is saved. With --control the node is stopped cleanly.
"""

# Play: 80 s, steady

import signal

from ..mesh import Mesh
from ..outcome import FAULT, said, until, verdict
from ..releases import Vault

with Mesh() as mesh:
    [gauge] = mesh.usual(12)
    vault = Vault(mesh, [gauge])
    gauge.start()
    vault.roll_out()
    vault.wait_for(gauge, "running", 1)
    gauge.stop()
    # A power cut comes before the program has forgotten its start.
    vault.sound.with_suffix(".times").write_text("0 6000000 0 0")
    for archive in mesh.archives:
        archive.process.send_signal(signal.SIGSTOP)
    for _ in range(3):
        gauge.start()
        gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
    gauge.launch()
    until(lambda: "looks for a fix" in gauge.last_words() or not gauge.is_starting(), "it does not start")
    put = gauge.call("put", "--name", "level", "-", data=b"1.27", check=False)
    verdict(put.returncode == 0, f"`put` gives {said(put)}")
