"""A copy of a gateway sends its newest object first, and is gone before its backlog. The other copy hears of that
object and then saves a file, which reads with no warning. Once it has saved as far as that object's position, the same
file is said to be perhaps short or old.

Right: what was proved later than a loss stays so.
"""

import os
import shutil
import signal

from ..links import Link
from ..mesh import Mesh, image, put_many
from ..outcome import FAULT, said, setup, until, verdict

with Mesh() as mesh:
    (gauge,), clone = mesh.usual(), mesh.node("clone")
    gauge.put("first", b"1", "--wait")
    shutil.copytree(image(gauge), clone.dir)
    for copy in gauge, clone:
        copy.start()
        copy.call("sync")
    for copy in gauge, clone:
        copy.put(copy.name, b"1", "--wait")
    clone.stop()
    Link().guard(clone).rate = 30_000
    put_many(clone, {f"backlog/{number}": os.urandom(30_000) for number in range(35)})
    clone.put("newest", b"1")
    clone.start()
    until(lambda: b"on the way" in mesh.read("gauge/first").stderr, "the newest object does not go first")
    clone.stop(signal.SIGKILL)
    gauge.call("sync")
    gauge.put("later", b"2", "--wait")
    setup(not mesh.read("gauge/later").stderr, "the file is not proved to be later")

    print("The copy that is left goes on saving.")
    for number in range(45 if FAULT else 3):
        gauge.put(f"more/{number}", b"3", "--wait")
    read = mesh.read("gauge/later")
    verdict(not read.stderr and read.stdout == b"2", said(read))
