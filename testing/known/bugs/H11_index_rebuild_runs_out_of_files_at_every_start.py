"""Each start that stores something begins a new segment and key log, and a rebuild of the index holds them all open
until its next checkpoint. The limit on open files is raised only after the store is open. So with the usual 1,024 (the
Debian unit sets none), a gateway that has been started about 500 times never starts again once its index is damaged:
"Too many open files". That breaks "indexes can be rebuilt".

Right: it rebuilds its index, and saves.
"""

import resource

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
with Mesh() as mesh:
    (gauge,) = mesh.usual()
    # As from cron, or on a gateway that sleeps between readings: three weeks of one an hour.
    for hour in range(530):
        gauge.put(f"{hour}.csv", b"1.42\n", "--wait")
    gauge.put("backlog.csv", b"1.57\n")
    if FAULT:
        with open(gauge.dir / "data/index.db", "r+b") as index:
            index.write(bytes(512))
    for attempt in range(3):
        trouble = gauge.try_start()
        print(f"start {attempt + 1}:", trouble or "up")
        if not trouble:
            break
    put = gauge.call("put", "--name", "next.csv", "-", data=b"1.61\n", check=False)
    verdict(
        not trouble and not put.returncode,
        f"one damaged sector of the index, and the gateway never starts ({trouble}); put: {said(put)}",
    )
