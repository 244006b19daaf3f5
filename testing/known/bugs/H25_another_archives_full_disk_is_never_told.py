"""One archive of four has a full disk, and `disk_full`. The archive with --notify sends no message, and its `status
--check` says "Nothing is wrong". OPERATIONS.md: "Ask any archive or running laptop whether all is well", and set
`notify` "on two archives"; so 28 of 30 can fill or fail untold.

Right: it is told, as a gateway's alerts are. (--control: the full archive is the one with --notify. )
"""

import os

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, until, verdict, within

with Mesh() as mesh:
    mesh.small_disk("archive-3", 24 << 20)
    messages = mesh.root / "messages"
    (gauge,), full = mesh.usual(archives=4), mesh.archives[3]
    teller = mesh.archives[0] if FAULT else full
    teller.restart("--notify", f"command:cat >> {messages}", "--notify-after", "2s")
    gauge.start()
    for photo in range(100):
        gauge.put(f"{photo}.jpg", os.urandom(100_000), "--wait")
    until(lambda: "disk_full" in alerts(full), "the disk does not fill")
    is_told = within(100, messages.exists)
    setup("disk_full" in alerts(full), "the alert has ended")
    verdict(
        is_told,
        f"no message in 100 s. {teller.name} says: "
        f"{teller.call('status', '--check', check=False).stdout.decode()[:160]!r}",
    )
