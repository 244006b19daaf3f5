"""A gateway is upgraded, saves, and is rolled back with its identity/ (an A/B root image, or a backup after
"profile.json is damaged"). The first release takes the backlog for rot and deletes it, so upgrading again does not
bring it back. Brief: "Never lose data that was confirmed as saved".

Right: the first release refuses that data/ too, or never finds the new outbox. (--control: no rollback.)
"""

from ..mesh import PROGRAM, Mesh, first_release
from ..outcome import FAULT, said, verdict

with Mesh(first_release()) as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    gauge.put("before", b"before", "--wait")
    profile = gauge.dir / "identity" / "profile.json"
    backup = profile.read_bytes()
    gauge.program = PROGRAM
    gauge.put("confirmed", b"confirmed as saved")
    if FAULT:
        gauge.program = first_release()
        profile.write_bytes(backup)
        gauge.call("put", "--name", "after", "-", data=b"after", check=False)
        gauge.call("sync", "--timeout", "10s", check=False)
    for node in mesh.nodes:
        node.stop()
        node.program = PROGRAM
    for archive in mesh.archives:
        archive.start()
    gauge.call("sync", "--timeout", "20s", check=False)
    run = mesh.read("gauge/confirmed")
    verdict(
        run.stdout == b"confirmed as saved",
        f"{said(run)}; the gateway says {[it['message'] for it in gauge.status()['alerts']]}",
    )
