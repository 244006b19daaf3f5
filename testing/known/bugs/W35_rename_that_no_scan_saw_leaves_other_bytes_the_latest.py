"""A watched file is moved away, other bytes are `put` under its name, and it is moved back while the node is off. The
name goes on reading as the `put`, with no word, and --watch-delete then deletes the file.

Right: the file's bytes, or a warning. (--control: it is touched as well.)
"""

import time

from ..mesh import Mesh, append, rows
from ..outcome import FAULT, is_honest, said, verdict

with Mesh() as mesh:
    (gauge,), folder = mesh.usual(), mesh.folder()
    file, watch = folder / "level.csv", ["--watch", folder, "--watch-interval", "200ms"]
    gauge.start(*watch)
    append(file, rows(1, 5))
    mesh.until_reads("gauge/level.csv", rows(1, 5))
    gauge.stop()
    file.rename(folder / "aside")
    gauge.put("level.csv", b"other\n", "--wait")
    (folder / "aside").rename(file)
    if not FAULT:
        file.touch()
    gauge.start(*watch)
    time.sleep(5)
    gauge.call("sync")
    run = mesh.read("gauge/level.csv")
    verdict(is_honest(run, rows(1, 5)), said(run))
