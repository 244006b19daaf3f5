"""A logger's ext4 card is taken out of a running gateway. The logger adds to its undated log, and renames it. The card comes back
as another device, as `sda1` becomes `sdb1`. The log has the same inode and time of birth, yet its rows are listed twice.

Right: only the new name is listed. With --control the card comes back as the same device.
"""

# Play: 80 s, steady

import subprocess
import time

from ..mesh import Mesh
from ..outcome import FAULT, setup, until, verdict


def run(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    setup(done.returncode == 0, f"{command[0]}: {done.stderr}")
    return done.stdout.strip()


def add(log, first):
    with open(log, "a") as file:
        file.writelines(f"{it + 1000},{it * 7 % 13}.5\n" for it in range(first, first + 5))


with Mesh() as mesh:
    [gauge] = mesh.usual()
    logger, away, image = mesh.folder(), mesh.folder("away"), mesh.root / "card.img"
    with open(image, "wb") as file:
        file.truncate(32 << 20)
    run("mkfs.ext4", "-qF", "-I", "256", image)

    def arrives(name):
        data = (logger / name).read_bytes()
        until(lambda: gauge.call("sync", check=False) and mesh.read(f"gauge/{name}").stdout == data, f"no {name}")

    devices = [run("losetup", "-f", "--show", image) for _ in range(2)]
    try:
        run("mount", devices[0], logger)
        gauge.start("--watch", logger, "--watch-interval", "1s", "--watch-gather-for", "0s")
        for first in 0, 5, 10:
            add(logger / "level.csv", first)
            arrives("level.csv")
        until(lambda: subprocess.run(["umount", logger], capture_output=True).returncode == 0, "the card stays busy")
        time.sleep(4)
        run("mount", devices[0], away)
        add(away / "level.csv", 15)
        (away / "level.csv").rename(away / "level-1.csv")
        run("umount", away)
        run("mount", devices[FAULT], logger)
        arrives("level-1.csv")
        time.sleep(5)
        gauge.call("sync")
        mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "out", check=False)
        names = sorted(it.name for it in (mesh.root / "out").rglob("*.csv"))
    finally:
        subprocess.run(["losetup", "-d", *devices])
    verdict(names == ["level-1.csv"], f"the log was renamed, and get -r gives {names}")
