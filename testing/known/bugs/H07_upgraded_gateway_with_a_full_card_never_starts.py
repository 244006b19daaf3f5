"""A gateway of the first release has filled its card with a backlog, as it does when upgraded archives refuse it
(`other_version`: "Upgrade"). The new release must rewrite profile.json before it opens anything, has no room to, and
exits, so the backlog that would make room is never sent. OPERATIONS.md: "A new release opens the folder of every
earlier release, and sends whatever was waiting in it". (--control: a little room is left.)
"""

import os

from ..links import Link
from ..mesh import PROGRAM, Mesh, first_release
from ..outcome import FAULT, said, verdict

with Mesh(first_release()) as mesh:
    mesh.small_disk("gauge", 40 << 20)
    (gauge,), link, saved = mesh.usual(), Link(), 0
    link.cut()
    gauge.start("--proxy", link.url)
    for size in (3_000_000, 200_000, 10_000, 500) if FAULT else (3_000_000,):
        while gauge.call("put", "--name", f"{saved}.jpg", "-", data=os.urandom(size), check=False).returncode == 0:
            saved += 1
    for node in mesh.nodes:
        node.stop()
        node.program = PROGRAM
    for archive in mesh.archives:
        archive.start()
    run = gauge.call("sync", "--timeout", "60s", check=False)
    arrived = len(mesh.admin.lines("ls", "--names", check=False))
    verdict(arrived >= saved, f"{arrived} of {saved} saved files have arrived. `sync`: {said(run)}")
