"""The gateway that goes first in a rollout is upgraded by hand to that release, and the rest wait for it for good.

It reports that it runs the release, but has had no trial, so the laptop finds no test file. `upgrade --status` exits 0.
Right: another gateway begins its trial, or the status exits 3. With `--control` the first gateway keeps its program.
"""

# Play: 50 s, steady

import json
import shutil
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
    bench, *gateways = mesh.usual(gateways=("bench", "ford", "weir"))
    admin, release = mesh.admin, sign_release(mesh)

    def status():
        run = admin.call("upgrade", "--status", "--json", check=False)
        return run.returncode, json.loads(run.stdout)

    # A trial on a spare gateway gives the release's own program, which stands for the package.
    bench.start()
    admin.call("upgrade", "bench", release)
    until(lambda: status()[1]["gateways"][0]["state"] == "on_trial", "no trial begins")
    package = shutil.copy(bench.dir / "programs/blindmesh-a", mesh.root / "package")
    bench.stop()
    admin.call("remove", "bench", "--not-stolen", "--force", "--yes")

    admin.call("upgrade", "*", release, "--first", "1")
    [name] = status()[1]["rollouts"][0]["first"]
    for gateway in gateways:
        if FAULT and gateway.name == name:
            gateway.program = package
        gateway.start()

    def moves():
        time.sleep(2)
        for node in *gateways, admin:
            node.call("sync", check=False)
        code, report = status()
        return code == 3 or any(it["state"] == "on_trial" for it in report["gateways"])

    is_right = within(30, moves)
    code, report = status()
    states = [(it["station"], it["release"], it["state"], it["why"]) for it in report["gateways"]]
    verdict(is_right, f"`upgrade --status` exits {code}, with {name} first, and {states}")
