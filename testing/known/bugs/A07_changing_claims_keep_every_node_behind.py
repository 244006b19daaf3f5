"""One hostile archive claims an object that does not exist, and moves the claim every three seconds. It is never found
out. `sync` on a laptop never ends, and every archive that restarts says for good that it is catching up. Once three
have, each counts as dark, and with the false claim every `get` of that station exits 3. No alert names the liar, so the
operator cannot know whom to remove. THREAT_MODEL.md knows of `sync`, but says that reads stop only "while two others
are dark".

Right: empty answers count against an archive whatever position they are for. With `--control` the claim stays put, and
is discounted.
"""

import time

from ..hostile import Seized
from ..keys import id_of
from ..links import in_background
from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, verdict, within


class Liar(Seized):
    position = 2

    def claims(self):
        return {id_of(gauge): [[self.position, self.position + 1, None, bytes(32)]]}


with Mesh() as mesh:
    (gauge,) = mesh.usual(archives=4)
    gauge.put("level.csv", b"1.42\n", "--wait")
    honest, liar = mesh.archives[1:], Liar(mesh.archives[0])

    def move():
        while FAULT:
            time.sleep(3)
            liar.position += 2
            liar.announce()

    in_background(move)
    for archive in honest:
        archive.restart()
    mesh.admin.start()
    sync = mesh.admin.call("sync", "--timeout", "140s", check=False)
    within(30, lambda: all(it.status()["state"] == "ready" for it in honest))
    read = mesh.admin.call("get", "gauge/level.csv", check=False)
    print(f"sync: {said(sync)}\nget: {said(read)}")
    print({it.name: (it.status()["state"], alerts(it)) for it in [*honest, mesh.admin]})
    verdict(
        sync.returncode == 0 and read.returncode == 0,
        "one archive keeps `sync` from ending, or stops reads, while all others are up",
        is_race=True,
    )
