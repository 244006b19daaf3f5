"""A logger writes `burst.bin` (300 kB) anew every six seconds, and `watch-logs` declares it. Meanwhile a folder of older
bursts waits to be packed. While two of the new bursts wait behind those, further ones are skipped. Each was whole and
unchanged at five scans. There is no alert, `sync` exits 0, and `get -r` exits 0.

Right: every burst is listed, since "each file of a declared log stays listed". With --control there is no backlog.
"""

# Play: 120 s, race

import time

import numpy

from ..mesh import Mesh, alerts
from ..outcome import FAULT, setup, verdict

BURSTS, BACKLOG = 6, 400


def burst(seed):
    """Samples of two bytes, as from a hydrophone."""
    noise = numpy.random.default_rng(seed).integers(-256, 256, 150_000)
    return numpy.convolve(noise, (15 / 16) ** numpy.arange(40), "same").astype("<i2").tobytes()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger, card = mesh.folder(), mesh.folder("older")
    for number in range(BACKLOG if FAULT else 0):
        (card / f"{number:04}.bin").write_bytes(burst(1000 + number))
    bursts = [burst(number) for number in range(BURSTS)]
    gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-logs", "burst.bin")
    card.rename(logger / "older")
    time.sleep(4)
    raised = set()
    for data in bursts:
        (logger / "burst.bin").write_bytes(data)
        time.sleep(6)
        raised.update(alerts(gauge))
    synced = gauge.call("sync", check=False)
    raised.update(alerts(gauge))
    copy = mesh.root / "copy"
    read = mesh.admin.call("get", "-r", "gauge/burst", "-o", copy, check=False)
    got = [path.read_bytes() for path in copy.rglob("*") if path.is_file()]
    for version in mesh.admin.lines("ls", "--versions", "gauge/burst.bin", check=False):
        got.append(mesh.admin.call("get", version["id"], check=False).stdout)
    setup(bursts[-1] in got, "not even the last burst arrives")
    lost = [number for number, data in enumerate(bursts) if data not in got]
    verdict(
        not lost,
        f"the bursts {lost} of {BURSTS} are in no file and no version; sync exits {synced.returncode}, "
        f"get -r exits {read.returncode} with {read.stderr[:200]}, and the alerts were {sorted(raised)}",
    )
