"""An admin's laptop saves files and removes gateways, while its link comes and goes. Its own `get` of a file that it has yet to send
says that another disk saved the name too. It has only ever had one. That ends once the file is sent. It breaks B14 and P20.

Right: no word of a conflict, as when it removes nobody (--control).
"""

import os
import random
import time

from ..links import Link, in_background
from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    gateways = mesh.usual(4, [f"gauge-{number}" for number in range(80)])
    laptop = mesh.admin
    link = Link(0.03).guard(laptop)
    laptop.start()

    def remove():
        for gateway in gateways * FAULT:
            time.sleep(random.random() * 2.5)
            laptop.call("remove", gateway.name, "--yes", "--sync-timeout", random.choice(["0s", "1s"]), check=False)

    def flap():
        while True:
            time.sleep(random.random() * 4)
            link.cut()
            time.sleep(random.random() * 3)
            link.up, link.down = True, random.choice([None, 32000, 8000])
            link.rate = link.down

    in_background(remove)
    in_background(flap)
    end = time.monotonic() + 90
    while time.monotonic() < end:
        name = f"file-{random.randrange(12)}"
        laptop.put(name, os.urandom(random.choice([10, 3000, 20000])))
        read = laptop.call("get", "--stale", "--no-wait", f"admin/{name}", check=False)
        if b"conflicting" in read.stderr:
            break
        time.sleep(random.random() * 0.4)
    verdict(b"conflicting" not in read.stderr, said(read), is_race=True)
