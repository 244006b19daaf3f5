"""With no node running, `get | something slow | put`. `get` has the folder, and lends its node to `put`. A minute after it
has ended it goes, and `put` fails. Nothing wrong is saved.

Right: `put` saves its input. (--control: its input ends at once.)
"""

import os
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    mesh.usual()
    laptop, pipe = mesh.admin, subprocess.PIPE
    laptop.put("survey", os.urandom(4 << 20), "--wait")
    (name,) = (line["name"] for line in laptop.lines("ls"))
    laptop.stop()
    get = subprocess.Popen(laptop.command("get", name), stdout=pipe)
    get.stdout.read(1)
    put = subprocess.Popen(laptop.command("put", "--name", "sorted", "-"), stdin=pipe, stderr=pipe)
    # More than a pipe holds, so `put` has reached the node by the end of it.
    put.stdin.write(bytes(4 << 20))
    get.stdout.read()
    if FAULT:
        within(120, lambda: get.poll() is not None)
    _, said = put.communicate(b"the rest")
    verdict(put.returncode == 0, f"`put` fails: {said}")
