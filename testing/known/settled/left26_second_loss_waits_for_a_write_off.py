"""Every copy of a part of a watched log rots, and the gateway saves the log again. So it goes with a later log, which once
waited until somebody ran `write-off` on the gateway. That broke P19.

Right: both are saved again. With --control `write-off` is run between.
"""

# Play: 90 s, race

from _known import *

mesh = Mesh()
gauge, flags = mesh.gauge, [mesh.logger, "--disk-budget", "1kB"]


def is_saved_again(name):
    """After every copy of a part of this log has rotted."""
    log, earlier = mesh.logger / name, set(mesh.root.glob("a[0-9]/data/large/*"))
    append(log, noise(5_000_000))
    gauge.watch(*flags)
    gauge.settle_beside_a_loss()
    gauge.watch(*flags)
    until(lambda: not list(gauge.dir.glob("data/large/*")), "the gateway keeps its copy", 150)
    gauge.stop()
    mesh.spread()
    for large in set(mesh.root.glob("a[0-9]/data/large/*")) - earlier:
        flip(large)
    for archive in mesh.A:
        archive.may("verify")
    mesh.settle()
    gauge.watch(*flags)
    # The first hears of the loss, and the second waits for what is saved for it.
    gauge.may("sync", limit=600), gauge.may("sync", limit=600)
    return mesh.ada.may("get", "--stale", f"gauge/{name}").out == log.read_bytes()


assert is_saved_again("level.csv")
FAULT or gauge("write-off")
is_whole = is_saved_again("flow.csv")
verdict(not is_whole, f"the second log is saved again: {is_whole}")
