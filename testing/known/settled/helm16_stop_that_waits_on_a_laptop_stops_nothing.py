"""`upgrade --stop` exits 0 with "Gateways that are on trial go back" and "is sent at the next sync", but the trial goes on.

The laptop had no link just then, and had not heard of the other admin's rollout. A stop names only the rollouts that it knows.
Right: the gateway goes back after the laptop's next sync, or the command fails.
"""

# Play: 60 s, steady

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
    (gauge,) = mesh.usual()
    (ben,) = mesh.enrol("analyst", ["ben"], "--admin")
    admin, release = mesh.admin, sign_release(mesh)
    ben.call("sync")
    ben.stop()
    gauge.start()
    gauge.call("sync")
    admin.call("upgrade", "gauge", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")

    if not FAULT:
        ben.call("sync")
    for archive in mesh.archives:
        archive.stop()
    stop = ben.call("upgrade", "--stop", check=False)
    for archive in mesh.archives:
        archive.start()
    until(lambda: ben.call("sync", check=False).returncode == 0, "the laptop cannot sync")
    is_back = stop.returncode != 0 or within(
        40, lambda: ben.call("sync", check=False) and gauge.call("sync", check=False) and stage(admin) != "on_trial"
    )
    verdict(is_back, f"the trial goes on, though the stop gave {(stop.stdout + stop.stderr).decode()!r}")
