"""On a disk that ignores case, `rows -o FOLDER/` writes one station's months over another's, says nothing, and exits 0.

The roster admits both `Weir` and `weir`. Each station's Parquet files go into a folder of its name, and on exFAT, as on most Macs
and on Windows, those are one. `get -r` notices that, and refuses. `rows` does not. That breaks P171 and Q18.

Right: the folder has both stations' rows, as it does on ext4 (--control), or the second name or the query is refused.
It needs exfat-fuse and exfatprogs.
"""

# Play: 10 s, steady

import os
import shutil
import subprocess
import sys

sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))

import pyarrow.dataset  # noqa: E402

from ..mesh import Mesh  # noqa: E402
from ..outcome import FAULT, said, setup, verdict  # noqa: E402


def sh(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout.strip()


def mount_exfat(folder):
    setup(shutil.which("mkfs.exfat") and shutil.which("mount.exfat-fuse"), "exfat-fuse or exfatprogs is missing")
    image = folder.with_suffix(".image")
    sh("truncate", "-s", "32M", image)
    sh("mkfs.exfat", image)
    device = sh("losetup", "--find", "--show", image)
    try:
        sh("mount.exfat-fuse", device, folder)
    finally:
        sh("losetup", "--detach", device)


with Mesh() as mesh:
    (first,) = mesh.usual(gateways=["weir"])
    second, ticket, stick = mesh.node("Weir"), mesh.root / "ticket", mesh.folder("stick")
    request = second.lines("request", "--role", "gateway", "--name", "Weir")[0]["request"]
    if mesh.admin.call("admit", "--role", "gateway", "--out", ticket, "-", data=request.encode(), check=False).returncode:
        verdict(True, "the name is refused")
    second.call("join", ticket)
    mesh.settle()
    for gateway in first, second:
        gateway.put("level.csv", b"time,level\n2026-05-01 00:00:00,1.5\n", "--wait")

    if FAULT:
        mount_exfat(stick)
    try:
        run = mesh.admin.call("rows", "*/level.csv", "-o", f"{stick}/level/", check=False)
        stations = run.returncode or sorted(pyarrow.dataset.dataset(stick / "level").to_table()["station"].to_pylist())
    finally:
        subprocess.run(["umount", stick], capture_output=True)
    verdict(run.returncode or stations == ["Weir", "weir"], f"the folder has rows of {stations}; rows: {said(run)}")
