"""A gateway that is on trial, and in touch, shows as `unheard` once the same release is rolled out to more stations.

docs/UPGRADES.md suggests naming a few stations before '*'. Their reports name the first command for the rest of their trials.
Right: it shows as `on_trial`.
"""

# Play: 30 s, steady

import json
import re

from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, until, verdict, within


def sign_release(mesh):
    """The same program with the next serial, as docs/UPGRADES.md says to make one."""
    admin, vault = mesh.admin, mesh.folder("vault")
    (vault / "phrase").write_text(mesh.phrase)
    key = admin.lines("release", "key", vault / "key", "--mesh", admin.lines("charter")[0]["mesh"])[0]["release_key"]
    admin.call("charter", "--release-key", key, "--phrase-file", vault / "phrase")
    with open(PROGRAM, "rb") as program:
        serial = int(re.search(rb"blindmesh stamp: (\d{10}) \d{10} ", program.read())[1]) + 1
    flags = ["--serial", serial, "--from", PROGRAM, "--patches-only", "--key", vault / "key"]
    admin.call("release", "sign", PROGRAM, *flags, "-o", vault / "release")
    return vault / "release"


def stage(node):
    run = node.call("upgrade", "--status", "--json", check=False)
    return json.loads(run.stdout)["gateways"][0]["state"] if run.stdout else None


with Mesh() as mesh:
    gauge, _ = mesh.usual(gateways=("gauge", "weir"))
    admin, release = mesh.admin, sign_release(mesh)
    gauge.start()
    gauge.call("sync")
    admin.call("upgrade", "gauge", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")

    if FAULT:
        admin.call("upgrade", "*", release)
    is_shown = within(20, lambda: gauge.call("sync", check=False) and stage(admin) == "on_trial")
    verdict(is_shown, f"after many syncs the office sees {stage(admin)}, and the gateway itself {stage(gauge)}")
