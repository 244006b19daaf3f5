"""The gateway that goes first in a rollout is retired before it has passed, and the rest wait for it for good.

The rollout then lists nobody as first. Every other gateway says "others go first", and `upgrade --status` exits 0.
Right: another gateway goes first, or `upgrade --status` exits 3. With `--control`, the first gateway comes back instead.
"""

# Play: 45 s, steady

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
    gateways = mesh.usual(gateways=("ford", "weir"))
    admin, release = mesh.admin, sign_release(mesh)

    def status():
        run = admin.call("upgrade", "--status", "--json", check=False)
        return run.returncode, json.loads(run.stdout)

    for gateway in gateways:
        gateway.start()
        gateway.call("sync")
    until(lambda: all(it["state"] == "running" for it in status()[1]["gateways"]), "the gateways do not report")
    for gateway in gateways:
        gateway.stop()
    admin.call("upgrade", "*", release, "--first", "1")
    [name] = status()[1]["rollouts"][0]["first"]
    first, other = sorted(gateways, key=lambda it: it.name != name)
    other.start()
    if FAULT:
        admin.call("remove", first.name, "--not-stolen", "--unclosed", "--yes")
    else:
        first.start()

    def moves():
        time.sleep(2)
        for node in other, admin:
            node.call("sync", check=False)
        code, report = status()
        return code == 3 or any(it["state"] == "on_trial" for it in report["gateways"])

    is_right = within(30, moves)
    code, report = status()
    states = [(it["station"], it["state"], it["why"]) for it in report["gateways"]]
    verdict(is_right, f"`upgrade --status` exits {code}, with {report['rollouts'][0]['first']} first, and {states}")
