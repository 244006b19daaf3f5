"""A camera with no clock gives every file one time of birth. It writes to its card while the gateway is off, and deletes its oldest picture
to make room for the next, which so gets the same inode number. The gateway takes the new picture for the old one, moved and rewritten.
The old one was confirmed, and is now "not found". `debugfs` plays the camera.

Right: a deleted file stays listed. With --control the camera's clock runs.
"""

# Play: 20 s, steady

import os
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, said, setup, verdict, within

with Mesh() as mesh:
    [gauge] = mesh.usual()
    card, image = mesh.folder("card"), mesh.root / "card.img"
    pictures = [os.urandom(20_000 + 1000 * number) for number in range(4)]

    def sh(*command, **env):
        run = subprocess.run(command, capture_output=True, env=os.environ | env)
        setup(run.returncode == 0, f"{command[0]}: {run.stderr}")

    def camera(number, request):
        sh("debugfs", "-w", "-R", request, image, E2FSPROGS_FAKE_TIME=str(946_684_800 + (0 if FAULT else 600 * number)))

    def take(number):
        (mesh.root / "shot").write_bytes(pictures[number])
        camera(number, f"write {mesh.root / 'shot'} IMG_{number}.JPG")

    def get(number):
        gauge.call("sync", "--timeout", "20s", check=False)
        return mesh.admin.call("get", f"gauge/IMG_{number}.JPG", check=False)

    def boot(numbers):
        sh("mount", "-o", "loop,ro", image, card)
        gauge.start("--watch", card, "--watch-interval", "1s")
        setup(within(60, lambda: all(get(it).stdout == pictures[it] for it in numbers)), "the pictures do not arrive")

    with open(image, "wb") as file:
        file.truncate(32 << 20)
    sh("mkfs.ext4", "-qF", "-I", "256", image)
    for number in range(3):
        take(number)
    boot(range(3))
    gauge.stop()
    sh("umount", card)
    camera(3, "rm IMG_0.JPG")
    take(3)
    boot([3])
    read = get(0)
    verdict(read.stdout == pictures[0], f"the first picture now gives {said(read)}")
