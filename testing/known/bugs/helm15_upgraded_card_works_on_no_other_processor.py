"""The card of an upgraded gateway works in no machine that has another processor: every command ends in a shell's syntax error.

So its unsent files cannot be sent from a laptop, or from a newer board. The launcher means to fall back on the installed program,
but `execvp` gives a foreign program to /bin/sh, and does not fail.
Right: the installed program takes over, and `sync` sends what waits.

The old machine is a private user namespace, whose own binfmt_misc runs a stand-in for an ARM build as the real program. That needs
Linux 6.7. The launcher's clock runs 36 times too fast, so that the trial passes in 100 s. With `--hour` no clock is touched.
"""

# Play: 120 s, steady

import re
import struct
import subprocess
import sys
import time

from ..mesh import PROGRAM, Mesh, preload
from ..outcome import FAULT, said, setup, until, verdict, within
from ..releases import FAST_LAUNCHER, sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, vault, _ = mesh.admin, mesh.root / "vault", sign_release(mesh)
    with open(PROGRAM, "rb") as program:
        stamp = re.search(rb"blindmesh stamp: (\d{10}) \d{10} [ -~]+\n", program.read())
    header = b"\x7fELF\1\1\1" + bytes(9) + struct.pack("<HH", 2, 40)
    (vault / "arm").write_bytes(header + b"((" + bytes(100) + stamp[0])
    signing = ["--serial", int(stamp[1]) + 1, "--key", vault / "key", "-o", vault / "arm.release"]
    admin.call("release", "sign", vault / "arm", *signing)

    processor, old_machine, formats = vault / "processor", vault / "old-machine", mesh.folder("formats")
    processor.write_text(f'#!/bin/sh\nshift\nexec {PROGRAM} "$@"\n')
    rule = ":arm:M::" + "".join(f"\\x{byte:02x}" for byte in header) + f"::{processor}:"
    (vault / "rule").write_text(rule)
    clock = "" if "--hour" in sys.argv else f"LD_PRELOAD={preload(mesh, FAST_LAUNCHER)['LD_PRELOAD']}"
    inside = f'mount -t binfmt_misc none {formats} && cat {vault}/rule > {formats}/register && exec env {clock} {PROGRAM} "$@"'
    old_machine.write_text(f"#!/bin/sh\nexec unshare --user --map-root-user --mount sh -c '{inside}' sh \"$@\"\n")
    processor.chmod(0o700), old_machine.chmod(0o700)
    setup(subprocess.run([old_machine, "--version"], capture_output=True).returncode == 0, "no private binfmt_misc")

    gauge.program = old_machine
    gauge.start()
    gauge.call("sync")
    if FAULT:
        admin.call("upgrade", "*", vault / "arm.release")
        until(lambda: stage(admin) == "on_trial", "no trial begins")
        limit_s = 3900 if "--hour" in sys.argv else 300
        setup(within(limit_s, lambda: stage(admin) != "on_trial" or time.sleep(1)) and stage(admin) == "running", "no pass")
    gauge.stop()
    gauge.put("level.csv", b"1.42\n")

    # The gateway dies, and its card goes into a machine that has the same release installed.
    gauge.program = PROGRAM
    synced = gauge.call("sync", check=False)
    verdict(admin.call("get", "gauge/level.csv", check=False).stdout == b"1.42\n", f"`sync` gives {said(synced)}")
