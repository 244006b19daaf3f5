"""A new archive is filling, and `sync` waits on it, as the handbook says under "Retiring an archive". Its link drops
for a few seconds, twice. The archive calls itself `ready`, for good, and `sync` exits 0, with a part of the data.

Right: `sync` goes on waiting, or fails, and the archive stays `catching_up`.
"""

# Play: 50 s, race

import os
import subprocess

from ...fleet.samples import tar
from ..links import Link
from ..mesh import Mesh, held
from ..outcome import FAULT, PATIENCE_S, until, verdict, within

OBJECTS = 300

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.call("put", "--wait", "--tar", "-", data=tar({f"photo-{n}": os.urandom(100_000) for n in range(OBJECTS)}))

    # A home server, which only dials.
    west, request, ticket = mesh.node("west"), mesh.root / "west.request", mesh.root / "west.ticket"
    request.write_text(west.lines("request", "--role", "archive", "--name", "west")[0]["request"])
    mesh.admin.call("admit", "--role", "archive", "--out", ticket, request)
    mesh.admin.call("sync")
    west.call("join", ticket)
    line = Link(down=1_200_000)
    west.start("--proxy", line.url)
    sync = subprocess.Popen(west.command("sync"), stdout=subprocess.DEVNULL)
    early = []
    for goal in 30, 90:
        until(lambda goal=goal: held(west) > goal, "the new archive fetches nothing")
        if FAULT and sync.poll() is None:
            line.cut()
            within(8, lambda: sync.poll() is not None)
            early.append((west.status()["state"], held(west)))
            line.up = True
    is_synced_early = sync.wait(PATIENCE_S) == 0 and held(west) < OBJECTS
    is_ready_early = any(state == "ready" and objects < OBJECTS for state, objects in early)
    verdict(not is_ready_early and not is_synced_early, f"after the drops {early}; sync ended early: {is_synced_early}")
