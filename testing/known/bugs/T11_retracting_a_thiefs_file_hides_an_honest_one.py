"""A stolen gateway fetches another station's ciphertext from an archive, and lists it under a name of its own, so that
both have one id. When the admin retracts the thief's file by its name, the honest station's latest version is hidden
too, and that name reads as the version before, with no warning. That breaks "it cannot write under another machine's
name", and "if a read prints no warning, you have the latest version".

Right: a retraction by name concerns that producer's object alone, or is refused if another producer has the id.
"""

from ..hostile import Thief, label
from ..keys import id_of
from ..mesh import Mesh, held
from ..outcome import FAULT, is_honest, said, setup, until, verdict

with Mesh() as mesh:
    weir, stolen = mesh.usual(gateways=("weir", "stolen"))
    weir.put("level.csv", b"old\n", "--wait")
    weir.put("level.csv", b"new\n", "--wait")
    until(lambda: all(it.status()["copies"][3] == 2 for it in mesh.archives), "the archives do not list both versions")
    thief = Thief(stolen, mesh.archives[0])
    # Any member may follow an archive's list, and ask for any producer's batches.
    thief.line.say("Follow")
    run = dict(thief.line.until("Have")[1][0])[id_of(weir)][-1]
    thief.line.say("Want", [1, id_of(weir), run, [run[1] - 1, run[1]], True, True, 1])
    body = thief.line.until("Data")[1][1]
    thief.publish((label("junk.csv"), b"junk", body if FAULT else None))
    until(lambda: all(held(it) == 3 for it in mesh.archives), "the thief's file does not spread")
    mesh.admin.call("sync")
    before = mesh.admin.call("get", "weir/level.csv")
    setup(before.stdout == b"new\n", f"before the retraction: {said(before)}")
    print("retract stolen/junk.csv:", said(mesh.admin.call("retract", "stolen/junk.csv", check=False)))
    mesh.admin.call("remove", "stolen", "--trust-nothing", "--yes")
    after = mesh.admin.call("get", "weir/level.csv", check=False)
    print("get weir/level.csv:", said(after))
    verdict(
        is_honest(after, b"new\n"), "retracting a thief's file has rolled an honest station's file back, in silence"
    )
