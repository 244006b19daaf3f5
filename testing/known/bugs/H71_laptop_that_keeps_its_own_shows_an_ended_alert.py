"""A laptop hears that a gateway's disk has failed, and from then on runs with `--keep own`. The gateway is restarted, and
tells the archives that all is well. Such a laptop follows no archive, so it shows `gateway_disk_failed` however often it syncs.

Right: after a `sync`, the alert has ended there too.
"""

from ..mesh import Mesh, alerts, preload, syncs_until
from ..outcome import FAULT, verdict, within

FAILING_FSYNC = """
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int file) { errno = EIO; return access(getenv("FAILS_IF"), F_OK) ? (errno = 0) : -1; }
int fsync(int file) { return fdatasync(file); }
"""

with Mesh() as mesh:
    (gauge,), (ben,) = mesh.usual(), mesh.enrol("analyst", ["ben"])
    flag = mesh.root / "fails"
    gauge.env = preload(mesh, FAILING_FSYNC) | {"FAILS_IF": str(flag)}
    gauge.start()
    flag.touch()
    gauge.call("put", "--name", "level.csv", "-", data=b"1.42\n", check=False)
    flag.unlink()
    ben.start()
    syncs_until(gauge, lambda: "gateway_disk_failed" in alerts(ben), "the laptop does not hear of the failure")
    ben.restart("--keep", "own" if FAULT else "catalog")
    gauge.restart()
    syncs_until(gauge, lambda: not any(map(alerts, mesh.archives)), "the alert does not end on the archives")
    has_ended = within(20, lambda: ben.call("sync") and "gateway_disk_failed" not in alerts(ben))
    verdict(has_ended, f"after syncs for 20 s the laptop still shows {alerts(ben)}")
