"""The inode of `data/watch/cursors` goes bad. That name can be neither opened nor replaced, so the watcher saves nothing
until someone has run `fsck` at the station. A bad inode for a laptop's catalog or pins stops its reads in the same way.

Right: what can be rebuilt is rebuilt under another name, and the logger's rows go on being saved.
"""

from ..card import on_card
from ..mesh import Mesh, alerts, append, rows
from ..outcome import FAULT, verdict, within

with Mesh() as mesh:
    (gauge,), logger = mesh.usual(), mesh.folder()
    with on_card(gauge) as card:
        append(logger / "old.csv", rows(1, 5))
        gauge.start("--watch", logger)
        mesh.until_reads("gauge/old.csv", rows(1, 5))
        gauge.stop()
        if FAULT:
            card.spoil_inode(gauge.dir / "data/watch/cursors")
        append(logger / "new.csv", rows(1, 5))
        gauge.try_start("--watch", logger)
        is_saved = within(20, lambda: mesh.admin.call("get", "gauge/new.csv", check=False).stdout == rows(1, 5))
        verdict(is_saved, f"a new file is not saved; alerts {alerts(gauge)}")
