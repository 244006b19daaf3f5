"""A gateway drains 400 photographs on a fast link. Healthy archives hung up on each other again and again, since a standby
had discarded what was forwarded to it.

Right: they keep their connections. With --control the files are small enough to need no spool.
"""

# Play: 30 s, race, heavy

import re

from _known import *

os.environ["BLINDMESH_LOG"] = "debug"
mesh = Mesh(4)
for number in range(400):
    (mesh.logger / f"{number}.jpg").write_bytes(os.urandom(300_000 if FAULT else 250_000))
mesh.gauge("put", mesh.logger)
hang_ups = lambda: sum(len(re.findall(r'disconnected peer="a\d', Path(f"{it.dir}.log").read_text())) for it in mesh.A)
before, began = hang_ups(), time.monotonic()
mesh.gauge("sync", limit=300)
ended = hang_ups() - before
verdict(ended >= 6, f"the drain took {time.monotonic() - began:.1f} s, and archives logged {ended} ends of connections")
