"""A closed gateway is chosen to go first in a rollout. It begins a trial that it cannot pass, and the rest wait for it.

It saves nothing, so it never saves the trial's test file. Right: it reports `refused`, or another gateway goes first.
With `--control` it is not closed, and its test file arrives.
"""

# Play: 50 s, steady

import json
import time
from pathlib import Path

from ...fleet.samples import STAMP
from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, until, verdict, within


def sign_release(mesh):
    """The same program with the next serial, as docs/UPGRADES.md says to make one."""
    admin, vault = mesh.admin, mesh.folder("vault")
    (vault / "phrase").write_text(mesh.phrase)
    key = admin.lines("release", "key", vault / "key", "--mesh", admin.lines("charter")[0]["mesh"])[0]["release_key"]
    admin.call("charter", "--release-key", key, "--phrase-file", vault / "phrase")
    serial = int(next(STAMP.finditer(Path(PROGRAM).read_bytes()))[1]) + 1
    flags = ["--serial", serial, "--from", PROGRAM, "--patches-only", "--key", vault / "key"]
    admin.call("release", "sign", PROGRAM, *flags, "-o", vault / "release")
    return vault / "release"


with Mesh() as mesh:
    ford, weir = mesh.usual(gateways=("ford", "weir"))
    admin, release = mesh.admin, sign_release(mesh)

    def status():
        run = admin.call("upgrade", "--status", "--json", check=False)
        return run.returncode, json.loads(run.stdout)

    for gateway in ford, weir:
        gateway.start()
        gateway.call("sync")
    until(lambda: all(it["state"] == "running" for it in status()[1]["gateways"]), "the gateways do not report")
    ford.stop()
    time.sleep(4)
    # The gateway that was last heard from goes first.
    weir.put("level.csv", b"1.42\n", "--wait")
    weir.call("close" if FAULT else "sync")
    admin.call("upgrade", "*", release, "--first", "1")
    ford.start()

    def moves():
        time.sleep(2)
        for node in ford, weir, admin:
            node.call("sync", check=False)
        return status()[0] == 3 or b"blindmesh-release.txt" in admin.call("ls", check=False).stdout

    is_right = within(30, moves)
    code, report = status()
    states = [(it["station"], it["state"], it["why"]) for it in report["gateways"]]
    verdict(is_right, f"no test file arrives, and `upgrade --status` exits {code} with {states}")
