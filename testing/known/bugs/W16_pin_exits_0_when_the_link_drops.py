"""The link drops while `pin` is fetching. It exits 0, says "With no link, read it with...", counts all the bytes as
kept, and remarks that "no archive has a copy" until the gateway sends it again, though all three have. On the train the
file cannot be read. That breaks "returns once it is all here, but for objects of which no archive has a copy".

Right: exit 3. A slow link whose connections time out does the same.
"""

import os
import subprocess

from ..links import Link
from ..mesh import Mesh
from ..outcome import FAULT, until, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    data, link = os.urandom(6_000_000), Link(down=2_000_000)
    gauge.put("radar.nc", data, "--wait")
    link.guard(admin)
    pin = subprocess.Popen(admin.command("pin", "gauge/"), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    until(lambda: link.received > 1_000_000, "the pin fetches nothing")
    if FAULT:
        link.cut()
    out, err = pin.communicate(timeout=200)
    link.cut()
    get = admin.call("get", "--stale", "gauge/radar.nc", check=False)
    print(f"pin: exit {pin.returncode}, {out}, {err[:160]}\nget: exit {get.returncode}, {len(get.stdout)} bytes")
    verdict(pin.returncode or get.stdout == data, "`pin` exits 0, and the file cannot be read", is_race=True)
