"""A gateway saves a million small files while its link hangs. As it drained them, its memory grew by about 30 bytes for each.
That broke P111.

How the backlog is divided is luck, so there are three outages. With --control the archives refuse connections, so it stays one
range. A debug build's code alone takes 22 MiB, so that is left out. A release's takes 17, so this bound is not the promised 32.
"""

# Play: 1350 s, race, heavy

import re

from _known import *

mesh = Mesh()
gauge = mesh.gauge.start()
used = lambda what: int(re.search(what + r":\s+(\d+)", open(f"/proc/{gauge.p.pid}/status").read())[1]) / 1024
peak, bound = lambda: used("VmHWM") - used("RssFile"), 32 - 12
gauge.put("first", b"1", "--wait")
for outage in range(3):
    for archive in mesh.A:
        archive.p.send_signal(signal.SIGSTOP) if FAULT else archive.stop(signal.SIGKILL)
    for lot in range(10):
        files = ((f"{outage}-{lot}/{n // 1000}/{n}", os.urandom(60)) for n in range(100_000))
        gauge("put", "--tar", "-", data=tar(files), limit=300)
    saved = peak()
    for archive in mesh.A:
        archive.p.send_signal(signal.SIGCONT) if FAULT else archive.start()
    gauge("sync", limit=600)
    if peak() > bound:
        break
verdict(peak() > bound, f"beside its code, the gateway's peak was {saved:.0f} MiB once all was saved, and {peak():.0f} MiB once it was sent")
