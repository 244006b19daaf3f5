"""A logger writes through a buffer, so its log ends in half a row when the gateway is switched off. It then finishes the log,
zips it within the watched folder, and begins the next. The zip arrives with every row. Yet `watch_unsaved` says that rows are
lost, and `sync` exits 3 for a day, or until the next boot raises it again.

Right: `sync` exits 0, and there is no alert. With --control the log ends in a whole row when the gateway stops.
"""

# Play: 20 s, steady

import time
import zipfile

from ..mesh import Mesh, alerts
from ..outcome import FAULT, said, until, verdict


def table(day):
    return "".join(f"2027-01-{day}T12:{it:02}:00,1.{it:02}\n" for it in range(30)).encode()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    log = mesh.folder() / "level.csv"
    flags = "--watch", log.parent, "--watch-interval", "1s", "--watch-gather-for", "0s"

    def arrives(name, data):
        until(lambda: gauge.call("sync", check=False) and mesh.read(f"gauge/{name}").stdout == data, f"no {name}")

    def add(data):
        with open(log, "ab") as file:
            file.write(data)

    cut = 510 if FAULT else 500
    add(table(10)[:250])
    gauge.start(*flags)
    arrives("level.csv", table(10)[:250])
    add(table(10)[250:cut])
    arrives("level.csv", table(10)[:500])
    gauge.stop()
    add(table(10)[cut:])
    with zipfile.ZipFile(log.with_name("level-10.zip"), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.write(log, log.name)
    log.unlink()
    add(table(11))
    gauge.start(*flags)
    arrives("level-10.zip", log.with_name("level-10.zip").read_bytes())
    arrives("level.csv", table(11))
    time.sleep(5)
    sync = gauge.call("sync", check=False)
    verdict(
        sync.returncode == 0 and not alerts(gauge),
        f"every row has arrived, but sync gives {said(sync)}; the alerts are {alerts(gauge)}",
    )
