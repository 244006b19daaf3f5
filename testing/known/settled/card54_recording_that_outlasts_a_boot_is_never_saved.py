"""A gateway is on for eight seconds at a time, and its folder has a recording that takes longer than that to pack. Each boot begins it
again, so it is never saved.
No alert is raised. On a small board the same holds for boots of minutes.

Right: the recordings arrive in the end, or an alert says that they do not. With --control the gateway stays on.
"""

# Play: 150 s, steady

import array
import random

from ..mesh import Mesh, alerts
from ..outcome import FAULT, PATIENCE_S, verdict, within


def recording(seed, size):
    dice, level, samples = random.Random(seed), 0, array.array("h")
    for _ in range(size // 2):
        level = level * 15 // 16 + dice.getrandbits(9) - 256
        samples.append(level)
    return samples.tobytes()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger = mesh.folder()
    (logger / "dawn.raw").write_bytes(recording(1, 1 << 20) * 40)
    listed = lambda: b"dawn.raw" in mesh.admin.call("ls", "gauge/", check=False).stdout
    raised = set()
    for boot in range(14):
        gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-finished-after", "20s")
        has_arrived = within(8 if FAULT else PATIENCE_S, listed)
        raised.update(alerts(gauge))
        gauge.stop()
        if has_arrived:
            break
    verdict(has_arrived or raised, f"the recording has not arrived after {boot + 1} boots of 8 s, and there was no alert")
