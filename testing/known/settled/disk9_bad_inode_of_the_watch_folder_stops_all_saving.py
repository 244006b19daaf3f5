"""One bad inode, that of `data/watch`, stops a gateway from saving any row, for good. `sync` exits 0 meanwhile.

Each other folder below `data` gets a stand-in, but for the outbox. This one has only the watcher's cursors, which can
be made again. Somebody must go there, and whatever the logger rotates away meanwhile is never saved.

That breaks P58 and P22 (damage costs only the damaged record). It would be right to begin the cursors again elsewhere,
as when the bad inode is that of `data/watch/cursors`, which is the control.
"""

# Play: 25 s, race

from _disk import *

lap, archives = mesh(3)
logger = Path(ROOT, "logger")
logger.mkdir()
(gauge,) = enrol(lap, "gateway", [Node("gauge", "--watch", str(logger), "--watch-interval", "200ms")])
disk = on_a_disk(gauge)
(logger / "level.csv").write_text("1,1\n")
gauge.start()
gauge("sync")
gauge.stop()
disk._unmount()
sp.run(
    ["debugfs", "-w", "-R", "clri /node/data/watch" + ("" if FAULT else "/cursors"), disk._image],
    capture_output=True,
    check=True,
)
disk._mount()

gauge.start()
with open(logger / "level.csv", "a") as file:
    file.write("2,2\n")


def has_come():
    global synced
    synced = gauge("sync", "--timeout", "10s", ok=False)
    return lap("get", "gauge/level.csv", ok=False).out == b"1,1\n2,2\n"


is_stuck = not within(20, has_come)
verdict(
    is_stuck,
    f"the new row {'never comes' if is_stuck else 'comes'}; sync exits {synced.rc}, and the alerts are {gauge.alerts()}",
)
