"""An admin retracts the first part of a log, which has its header. A guest is refused that part, but its `rows` has the header's words (P29).

Right: a guest is shown nothing that is retracted. With --control nothing is retracted.
"""

# Play: 15 s, race

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, log = mesh.admin, mesh.folder() / "level.csv"
    log.write_text("time,Well of J Smith\n2026-11-01 00:00,0.45\n")
    gauge.start("--watch", log.parent, "--watch-gather-for", "0s")
    gauge.call("sync")
    first = next(it["id"] for it in admin.lines("ls", "--objects", "gauge/level.csv") if it["size"])
    with open(log, "a") as file:
        file.write("2026-11-01 01:00,0.46\n")
    gauge.call("sync")
    FAULT and admin.call("retract", first)
    (guest,) = mesh.enrol("guest", ["guest"], "--stations", "gauge")
    table = lambda: guest.call("rows", "gauge/level.csv", check=False).stdout
    until(lambda: admin.call("sync") and b"0.46" in table(), "the guest gets no rows")
    is_retracted = b"0.45" not in table()
    setup(is_retracted == FAULT, f"the guest's table is {table()}")
    verdict(not (is_retracted and b"Smith" in table()), f"the guest's table is {table()}")
