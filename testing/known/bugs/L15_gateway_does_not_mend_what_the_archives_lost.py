"""All three archives are put back from backups, and the gateway still has the write that they lost. The pages say that
it "sends them again while it has them". That holds only if the process that saved it is still running. After a restart
the bytes reach one archive, without a seal, and stay at one copy, which even `recover keys` does not open. A gateway
that runs only to `sync` (pass --only-syncs) never sends them. Meanwhile the gateway says "Nothing is wrong", and reads
give the older version in silence.

Right: the write reads again, if need be after `recover keys`; or else the gateway and the read both say that it is
missing.
"""

import time

from ..mesh import Mesh, alerts, held, image, restore
from ..outcome import FAULT, is_honest, said, variant, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    gauge.put("level.csv", b"old\n", "--wait")
    images = []
    for archive in mesh.archives:
        archive.stop()
        images.append(image(archive))
        archive.start()
    gauge.start()
    gauge.put("level.csv", b"new\n", "--wait")
    if FAULT:
        gauge.stop()
    for archive in mesh.archives:
        archive.stop()
    for archive, copy in zip(mesh.archives, images):
        restore(archive, copy)
        archive.start()
    if FAULT and not variant("--only-syncs"):
        gauge.start()

    phrase = mesh.root / "phrase"
    phrase.write_text(mesh.phrase)
    for turn in range(5):
        sync = gauge.call("sync", check=False)
        time.sleep(8)
        mesh.admin.call("recover", "keys", "--phrase-file", phrase, check=False)
        read = mesh.admin.call("get", "gauge/level.csv", check=False)
        if read.stdout == b"new\n":
            break
    print("the gateway's sync:", sync.returncode, sync.stdout.decode().splitlines()[:1], "\nthe read:", said(read))
    print(
        "the archives hold",
        [held(archive) for archive in mesh.archives],
        "of 2, and say",
        [alerts(archive) for archive in mesh.archives],
    )
    verdict(
        is_honest(read, b"new\n"),
        "the gateway has the latest version and has synced five times, and a read gives the one before in silence",
    )
