"""A gateway is shown a restatement ahead of its past, and every copy of that is then lost. It cannot tell that from
one that a thief is keeping from it. So it publishes nothing, even after a second restatement, until its operator
deletes the note of it.
"""

from ..lost_restatement import save_after_two_restatements
from ..mesh import Mesh, alerts, held
from ..outcome import expect, verdict

with Mesh() as mesh:
    gauge = save_after_two_restatements(mesh)
    expect("removal_awaited" in alerts(gauge), "the gateway no longer waits")
    expect(not any(map(held, mesh.archives)), "the gateway has published")
    gauge.stop()
    for note in (gauge.dir / "data/files").glob("awaited-*"):
        note.unlink()
    gauge.call("sync")
    verdict(mesh.read("gauge/level").stdout == b"1.42", f"the gateway has the alerts {alerts(gauge)}")
