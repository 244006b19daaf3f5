"""A file is written again, or rotated by copytruncate, while `put` reads it. What is saved is the start of one content
and the end of another, which the file never held. It becomes the latest version, with exit 0 and no word.

Right: one of the two, a warning or a failure, as `tar` and the watched folder manage. (--control: the file is left
alone.)
"""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from ..mesh import Mesh, pause, resume
from ..outcome import FAULT, race, verdict

SIZE = 64 << 20


def offset_in(process, file):
    with suppress(FileNotFoundError):
        for link in Path(f"/proc/{process.pid}/fd").iterdir():
            if os.path.realpath(link) == str(file):
                return int(Path(f"/proc/{process.pid}/fdinfo/{link.name}").read_text().split()[1])
    return 0


with Mesh() as mesh:
    (gauge,), file, (old, new) = (
        mesh.usual(),
        (mesh.root / "survey.bin").resolve(),
        (os.urandom(SIZE), os.urandom(SIZE)),
    )
    file.write_bytes(old)
    gauge.start()
    pause(gauge)  # As slow as a gateway's processor, at packing.
    put = subprocess.Popen(gauge.command("put", file), stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    while put.poll() is None and not offset_in(put, file):
        resume(gauge)
        time.sleep(0.002)
        pause(gauge)
        time.sleep(0.05)
    race(put.poll() is None, "`put` was too quick")
    if FAULT:
        file.write_bytes(new)
    resume(gauge)
    _, warning = put.communicate()
    gauge.call("sync")
    run = mesh.read("gauge/survey.bin")
    is_spliced = run.stdout[:99] == old[:99] and run.stdout[-99:] == new[-99:]
    verdict(
        put.returncode or warning or run.stdout in (old, new),
        f"`put` exits 0 in silence. The name reads as the old start and the new end: {is_spliced}",
    )
