"""A moment without file descriptors leaves `disk_errors` standing on a sound archive until it is restarted.

The routine check of small files fails to open `identity/envelopes`. `Authority::scrub_envelopes` (node/src/admin/authority.rs)
takes that for damage and writes the file again, which fails too, and raises the alert "keeping envelopes". Only another such
write could end it, and none is tried, since each later check finds nothing wrong. An archive or a gateway has no such file at
all. Every other machine shows the alert too.

That breaks P20: an alert ends when its cause does. It would be right to end it at the next check that passes. The control's
limit is left alone.
"""

# Play: 40 s, race

import resource

from _known import *

mesh = Mesh()
archive = mesh.A[0]
archive.restart("--scrub-interval", "1s")
mesh.settle()
usual = resource.prlimit(archive.p.pid, resource.RLIMIT_NOFILE)
FAULT and resource.prlimit(archive.p.pid, resource.RLIMIT_NOFILE, (3, usual[1]))
time.sleep(3)
resource.prlimit(archive.p.pid, resource.RLIMIT_NOFILE, usual)
mesh.gauge.put("level.txt", b"1", "--wait")
standing = lambda: [it["message"] for it in archive.status()["alerts"] if "envelopes" in it["message"]]
verdict(not within(30, lambda: archive.may("verify").rc == 0 and not standing()), f"the alerts are {standing()}")
