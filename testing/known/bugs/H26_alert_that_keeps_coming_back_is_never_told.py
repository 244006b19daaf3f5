"""An archive's disk is full most of the time, with a moment of room now and then (or an archive keeps crashing and
coming back). Each end of the alert starts the wait afresh, so it is never told. OPERATIONS.md: a message is sent "after
two hours if it keeps changing", which is 24 times --notify-after.

Right: it is told by then. (--control: the disk stays full. )
"""

import time

from ..mesh import Mesh, alerts
from ..outcome import FAULT, race, verdict

with Mesh() as mesh:
    disk, messages = mesh.small_disk("archive-0", 32 << 20), mesh.root / "messages"
    mesh.usual()
    teller, filler, times_seen = mesh.archives[0], disk / "filler", 0
    teller.restart("--notify", f"command:cat >> {messages}", "--notify-after", "8s")
    end = time.monotonic() + 24 * 8 + 30
    while time.monotonic() < end and not messages.exists():
        filler.write_bytes(bytes(20 << 20))
        time.sleep(6)
        times_seen += "disk_full" in alerts(teller)
        if FAULT:
            filler.unlink()
        time.sleep(4)
    race(times_seen, "there is no alert")
    verdict(
        messages.exists(),
        f"`disk_full` stood {times_seen} times, for 60% of 27 waits, and no message came",
        is_race=True,
    )
