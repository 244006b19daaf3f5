"""`sync` exits 0 while rows that were written before it are unsent. That breaks P62 and P108.

Right: the rows are sent, or `sync` does not exit 0.
"""

# Play: 5 s, race, edit_through_a_mapping

from _known import *


def begin():
    mesh = Mesh()
    mesh.gauge.wrap = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
    mesh.gauge.configure(f'watch = "{mesh.logger}"', 'watch-interval = "1h"')
    mesh.log = mesh.logger / "level.csv"
    mesh.log.write_bytes(rows(1, 10))
    mesh.gauge.start().settle()
    return mesh


def judge(mesh, name, data):
    sync = mesh.gauge.may("sync", "--timeout", "40s")
    mesh.gauge.stop(9)
    arrived = mesh.ada.may("get", name).out == data
    return sync.rc == 0 and not arrived, f"sync exits {sync.rc}, stderr {sync.err[:150]!r}; the rows arrived: {arrived}"


def node_stopped():
    mesh = begin()
    FAULT and mesh.gauge.stop()
    append(mesh.log, rows(11, 20))
    return judge(mesh, "gauge/level.csv", rows(1, 20))


def folder_missing():
    mesh = begin()
    (mesh.logger / "rain.csv").write_bytes(rows(11, 20))
    FAULT and mesh.logger.rename(mesh.root / "away")
    return judge(mesh, "gauge/rain.csv", rows(11, 20))


def file_unreadable():
    mesh = begin()
    (mesh.logger / "rain.csv").write_bytes(rows(11, 20))
    FAULT and (mesh.logger / "rain.csv").chmod(0)
    return judge(mesh, "gauge/rain.csv", rows(11, 20))


def edit_through_a_mapping():
    """A logger that has mapped its table changes the file's times only with its first write to a clean page."""
    import mmap

    mesh = Mesh()
    sp.run(["mount", "-t", "tmpfs", "-o", "size=4m", "card", mesh.logger], check=True)
    MOUNTS.append(mesh.logger)
    file = mesh.logger / "table.bin"
    file.write_bytes(os.urandom(4096))
    table = mmap.mmap(os.open(file, os.O_RDWR), 0)
    table[100:105] = b"first"
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle(5)
    table[200:206] = b"second"
    FAULT or os.utime(file)
    time.sleep(1)
    return judge(mesh, "gauge/table.bin", file.read_bytes())


play(node_stopped, folder_missing, file_unreadable, edit_through_a_mapping)
