"""`verify` says "Intact" of a gateway whose new program has rotted, and of an archive whose patch has.

It reads nothing under `programs/`.
Right: it exits 3.
"""

# Play: 15 s, steady

import json
import re

from ..mesh import PROGRAM, Mesh
from ..outcome import FAULT, said, until, verdict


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



def flip_a_bit(path):
    with open(path, "r+b") as file:
        middle = file.seek(path.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(middle), file.write(bytes([byte ^ 1]))


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    archive, release = mesh.archives[0], sign_release(mesh)
    gauge.start()
    gauge.call("sync")
    mesh.admin.call("upgrade", "*", release)
    gauge.call("sync", check=False)
    until(lambda: stage(mesh.admin) == "on_trial", "no trial begins")
    patches = lambda: list((archive.dir / "programs/attachments").glob("*"))
    until(patches, "the archive has no patch")
    gauge.stop()

    if FAULT:
        flip_a_bit(gauge.dir / "programs/blindmesh-a"), flip_a_bit(patches()[0])
    runs = {node.name: node.call("verify", check=False) for node in (gauge, archive)}
    wrong = [f"{name}: {said(run)}" for name, run in runs.items() if run.returncode != (3 if FAULT else 0)]
    verdict(not wrong, "; ".join(wrong))
