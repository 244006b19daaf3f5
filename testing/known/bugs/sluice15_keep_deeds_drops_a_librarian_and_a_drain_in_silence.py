"""An admin has appointed a librarian, and begun to drain an archive. Her laptop is then retired with `--keep-deeds`.

Both decisions end, and the plan names neither. Right: they are kept, or the plan says that they end.
With `--control`, the admin who stays had made them.
"""

# Play: 10 s, steady

from ..mesh import Mesh
from ..outcome import FAULT, setup, verdict

with Mesh() as mesh:
    mesh.usual(archives=4)
    [ben], witness = mesh.enrol("analyst", ["ben"], "--admin"), mesh.archives[1]
    author = mesh.admin if FAULT else ben
    author.call("librarian", "appoint", "ben")
    author.call("drain", "archive-0")

    def standing():
        ben.call("sync")
        witness.call("sync")
        status = witness.status()
        drains = any(it.get("share", {}).get("draining") for it in status["archives"])
        return {"librarian": bool(status.get("librarians")), "drain": drains}

    setup(all(standing().values()), "the decisions are not in force")
    removal = ben.call("remove", "admin", "--not-stolen", "--keep-deeds", "--yes")
    words = (removal.stdout + removal.stderr).decode()
    lost = [deed for deed, stands in standing().items() if not stands and deed not in words]
    verdict(not lost, f"these have ended with no word: {lost}")
