"""A gateway's radio (128 kbit/s, 400 ms) is up for 5 s at a time, and its backlog has some files of about 100 kB among
small ones. It resumes the upload that it was writing last, which may be one that never left, and not the one of which
the archive says that it has the start. The archive keeps one cut upload a lane, so two of them wipe each other out,
spell after spell, with no alert. The README: "sends each byte once. A broken upload carries on where it stopped."
`--control` leaves the link up.
"""

import os
import subprocess
import time

from ..mesh import Mesh
from ..outcome import FAULT, verdict
from ..radio import HERE, Radio

radio = Radio(16_000, 0.4)
SIZE = 108_000

with Mesh(host=HERE) as mesh:
    [gauge] = mesh.usual()
    radio.put_behind(gauge)
    gauge.start()
    sizes = [size for n in range(4) for size in (SIZE + 1000 * n, 3000)]
    for n, size in enumerate(sizes):
        gauge.put(f"{n}.bin", os.urandom(size))

    waiting = []
    while len(waiting) < 32 and waiting[-1:] != [0]:
        radio.up = True
        hook = subprocess.Popen(
            gauge.command("sync", "--timeout", "1s"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        time.sleep(5)
        radio.up = not FAULT
        hook.wait()
        time.sleep(2.5)
        waiting.append(gauge.status()["objects"]["unreplicated"])
    story = f"{sum(sizes)} bytes were saved, the radio has carried {radio.carried}, and {waiting[-1]} objects wait"
    print("waiting after each spell:", waiting, "\n" + story)
    verdict(not waiting[-1], story, is_race=True)
