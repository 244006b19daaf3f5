"""The charter's release key is set to `none` during a trial. The gateway goes back, and is shown as on trial for good.

Both the office and the gateway itself say so, and `upgrade --status` exits 0. Right: they no longer say `on_trial`.
With `--control` the charter ends the trial by a higher least serial.
"""

# Play: 40 s, steady

import json
import time
from pathlib import Path

from ...fleet.samples import STAMP
from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import on_trial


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


def state(node):
    run = node.call("upgrade", "--status", "--json", check=False)
    return json.loads(run.stdout)["gateways"][0]["state"] if run.stdout else None


with Mesh() as mesh:
    [gauge] = mesh.usual()
    admin, release = mesh.admin, sign_release(mesh)
    gauge.start()
    admin.call("upgrade", "*", release)
    until(lambda: state(admin) == "on_trial", "no trial begins")
    change = ["--release-key", "none"] if FAULT else ["--least-serial", 2_000_000_000]
    admin.call("charter", *change, "--phrase-file", mesh.root / "vault/phrase")
    until(lambda: not on_trial(gauge), "the trial goes on")

    def is_told():
        time.sleep(2)
        gauge.call("sync", check=False)
        return "on_trial" not in (state(admin), state(gauge))

    is_right = within(25, is_told)
    verdict(is_right, f"the trial has ended, but the office says {state(admin)}, and the gateway says {state(gauge)}")
