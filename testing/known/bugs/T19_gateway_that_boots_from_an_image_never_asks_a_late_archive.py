"""A thief with an admin's laptop admits hundreds of archives that never answer. An honest archive that is admitted
later is the only one in a gateway's reach that knows of the laptop's removal. The gateway runs only to sync, and
its card returns to one image at each boot. Its clock shows less than an hour since the image was made, so that
archive's turn never comes, and only chance has it asked. That breaks "a gateway that can reach one honest archive learns of a removal within 25
syncs, whatever a thief signs or admits".

Right: it hears within 25.
"""

import shutil

from ..links import Firewall
from ..mesh import Mesh, free_address, image, knows, out, syncs_until
from ..outcome import FAULT, verdict

THIEFS, PROMISED_SYNCS = 290 if FAULT else 4, 25


def put_back(node, card):
    """As with an image of the card's blocks, the folder `data` is still as old as it was."""
    for path in [*(node.dir / "data").iterdir(), node.dir / "identity"]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(card, node.dir, dirs_exist_ok=True)


with Mesh() as mesh:
    (gauge,), (tom,), admin = mesh.usual(), mesh.enrol("analyst", ["tom"], "--admin"), mesh.admin
    near, requests = mesh.archives, mesh.root / "thiefs"
    with open(requests, "w") as file:
        for name in (f"x{number}" for number in range(THIEFS)):
            words = "request", "--role", "archive", "--name", name, "--address", free_address()
            print(mesh.node(name).lines(*words)[0]["request"], file=file)
    tom.call("admit", "--role", "archive", "--out", mesh.root / "ticket", requests)
    syncs_until(tom, lambda: all(len(it.lines("members")) > THIEFS for it in near), "the admission does not spread")
    syncs_until(gauge, lambda: len(gauge.lines("members")) > THIEFS, "the gateway does not hear of the thief's")
    (far,) = mesh.enrol("archive", ["far"])
    syncs_until(admin, lambda: all(knows(it, "far") for it in near), "the honest admission does not spread")

    # The three that the gateway uses are parted from the new one, and from the admin.
    Firewall(near).guard(*near)
    Firewall([far]).guard(far, admin)
    for archive in [*near, far]:
        archive.restart()
    gauge.start()
    syncs_until(gauge, lambda: knows(gauge, "far"), "the gateway does not hear of the honest archive")
    admin.call("remove", "tom", "--yes")
    syncs_until(admin, lambda: "tom" in out(far), "the removal does not reach the new archive")
    gauge.stop()
    card = image(gauge)
    for _ in range(PROMISED_SYNCS):
        if FAULT:
            put_back(gauge, card)
        gauge.call("sync")
    verdict("tom" in out(gauge), f"the gateway has not heard after {PROMISED_SYNCS} syncs", is_race=True)
