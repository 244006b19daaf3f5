"""An upgrade from the office stops a gateway that has a passphrase, until somebody visits it.

The node was started at a terminal, where its passphrase was typed. The restart for the trial asks for that again, and so would the
old program on the way back. Nothing is saved from then on, and the office sees only `waiting`.
Right: the gateway goes on saving. It may refuse the release, or keep its keys across the restart.
"""

# Play: 70 s, steady

import os
import pty
import select
import subprocess
import threading
import time

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, logger, release = mesh.admin, mesh.folder(), sign_release(mesh)
    (mesh.root / "passphrase").write_text("heron\n")
    gauge.call("passphrase", "--from", mesh.root / "passphrase")

    terminal, its_end = pty.openpty()
    command = ["setsid", "--ctty", *gauge.command("run", "--watch", logger, "--watch-gather-for", "0s")]
    gauge.process = subprocess.Popen(command, stdin=its_end, stdout=its_end, stderr=its_end)
    screen = bytearray()

    def read():
        while select.select([terminal], [], []):
            screen.extend(os.read(terminal, 4096))

    threading.Thread(target=read, daemon=True).start()
    until(lambda: b"Passphrase" in screen, "it does not ask")
    time.sleep(1)
    os.write(terminal, b"heron\n")
    rows = b""

    def arrives(row, seconds):
        global rows
        rows += row
        with open(logger / "level.csv", "ab") as log:
            log.write(row)
        return within(seconds, lambda: admin.call("get", "gauge/level.csv", check=False).stdout == rows)

    setup(arrives(b"2026-01-04 12:00,1.42\n", 120), "the first row does not arrive")
    if FAULT:
        admin.call("upgrade", "*", release)
        within(20, lambda: screen.count(b"Passphrase") > 1)
    verdict(
        arrives(b"2026-01-04 12:15,1.43\n", 40),
        f"no row is saved, the office sees {stage(admin)}, and the gateway's terminal ends {bytes(screen[-150:])!r}",
    )
