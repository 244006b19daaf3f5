"""On a disk with no extended attributes, `get -r` tells two versions of one size and one time apart by six digits
alone. This saves versions of many names until two of one name have the same digits, and brings a copy of the first up
to date: it stays as it was, with exit 0. That breaks "if a read prints no warning, you have the latest version".

Right: the copy is replaced, or there is a warning.
"""

import os
import shutil
import subprocess

from ..mesh import Mesh, put_many
from ..outcome import FAULT, said, verdict

NAMES = [f"{number}.csv" for number in range(100)]


def find_twins(admin, copy):
    """A copy of the latest version, and the number of an earlier one whose copy had the same time."""
    seen = {}
    for number in range(700 if FAULT else 2):
        put_many(admin, [(name, b"%06d" % number) for name in NAMES])
        shutil.rmtree(copy, ignore_errors=True)
        admin.call("get", "-r", "admin/", "-o", copy)
        for path in (copy / "admin" / name for name in NAMES):
            if (earlier := seen.setdefault((path, path.stat().st_mtime_ns), number)) != number:
                return path, path.stat().st_mtime_ns, earlier
    return *next(iter(seen)), 0


with Mesh() as mesh:
    admin, disk = mesh.admin, mesh.folder("disk")
    subprocess.run(["mount", "-t", "ramfs", "ramfs", disk], check=True)
    mesh.usual()
    admin.start()
    path, stamp, earlier = find_twins(admin, disk / "copy")
    latest = path.read_bytes()
    # The copy as that earlier run had left it.
    path.unlink()
    path.write_bytes(b"%06d" % earlier)
    os.utime(path, ns=(stamp, stamp))
    run = admin.call("get", "-r", "admin/", "-o", disk / "copy", check=False)
    verdict(
        run.returncode or run.stderr or path.read_bytes() == latest, f"the copy is still version {earlier}: {said(run)}"
    )
