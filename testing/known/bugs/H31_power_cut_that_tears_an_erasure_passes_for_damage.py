"""An archive loses its power as it overwrites an old seal, so that only the start of that write reaches its disk. The disk is sound, and
the seal was being erased in any case, but it counts as damage. That breaks P20 (a healthy mesh raises no alarm).

Right: `verify` finds nothing, as it does if all of the write had reached the disk (--control).
The folder at the cut is made from the folder before the erasure, and the bytes that the erasure wrote.
"""

from ..mesh import Mesh, image, restore
from ..outcome import FAULT, said, setup, until, verdict

SECTOR = 512

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    (cara,) = mesh.enrol("analyst", ["cara"])
    gauge.put("level", b"1.42", "--wait")
    archive = mesh.archives[0]
    mesh.admin.start()
    mesh.admin.call("remove", cara.name, "--yes")
    until(lambda: archive.status()["access"]["to_erase"], "nothing is rewrapped")
    archive.stop()
    before = image(archive)
    archive.start("--retire-after", "0s")
    is_erased = lambda status: status["state"] == "ready" and not status["access"]["to_erase"]
    until(lambda: is_erased(archive.status()), "nothing is erased")
    archive.stop()

    log = min((archive.dir / "data/keys").iterdir())
    new = log.read_bytes()
    restore(archive, before)
    old = log.read_bytes()
    changed = [at for at, (was, now) in enumerate(zip(old, new, strict=False)) if was and not now]
    setup(len(changed) > SECTOR, "no seal was overwritten")
    torn_at = changed[SECTOR] // SECTOR * SECTOR if FAULT else len(new)
    log.write_bytes(new[:torn_at] + old[torn_at:])
    verify = archive.call("verify", check=False)
    verdict(verify.returncode == 0, said(verify))
