"""One gateway that keeps asking what the archives have lost of other gateways stalls them all, and honest writes with them.

An archive takes `WhatIsLost` about any producer from any member. Each open question is worked out afresh every 50 ms under the
engine's lock, with a look into the index for each of its 256 stretches. With 420 gateways in the roster and four connections, that
is all that an archive does. An honest `put --wait` of one byte, which took 10 ms, then takes 4 to 22 s, with no alert. That strains Q267
and P164.

Right: most take under two seconds, as it does when the thief sends just as many questions about itself (--control).
"""

# Play: 70 s, race

import os
import socket
import statistics
import sys
import time

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

from .. import wire  # noqa: E402
from ..keys import Key  # noqa: E402
from ..links import endpoint, in_background  # noqa: E402
from ..mesh import Mesh, alerts  # noqa: E402
from ..outcome import FAULT, verdict  # noqa: E402

wire.NAMES["WhatIsLost"] = 480
# Each is one announced position that was never used, with a tip.
QUESTION = [[1000 + 2 * number, 1, 1, 7] for number in range(256)]


def ask_for_ever(archive, key, producers):
    while True:
        try:
            line = wire.Line(socket.create_connection(endpoint(archive.address)), key, True).greet()
            in_background(line.until, "nothing")
            while True:
                for producer in producers:
                    line.say("WhatIsLost", QUESTION, None, producer)
                time.sleep(2)
        except (OSError, EOFError):
            time.sleep(2)


def seconds_to_write(gateway):
    began = time.monotonic()
    gateway.run("put", "--wait", "--name", "level.txt", "-", data=b"1", limit_s=40)
    return round(time.monotonic() - began, 2)


with Mesh() as mesh:
    gauge, thief = mesh.usual(gateways=["gauge", "thief"])
    others = [mesh.node(f"other-{number}") for number in range(420)]
    requests = "".join(it.lines("request", "--role", "gateway", "--name", it.name)[0]["request"] + "\n" for it in others)
    mesh.admin.call("admit", "--role", "gateway", "--out", mesh.root / "ticket", "-", data=requests.encode())
    mesh.settle()
    ids = [bytes.fromhex(it["id"]) for it in mesh.admin.lines("members") if it["name"].startswith("other-")]
    gauge.start()
    gauge.put("level.txt", b"0", "--wait")
    before, key = seconds_to_write(gauge), Key(thief)

    for archive in mesh.archives * 4:
        in_background(ask_for_ever, archive, key, ids if FAULT else [key.id] * len(ids))
    took, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline:
        time.sleep(2)
        took.append(seconds_to_write(gauge))
    print(f"a write took {before} s, and now {took}")
    verdict(statistics.median(took) < 2, f"honest writes take {took} s; the gateway's alerts are {alerts(gauge)}")
