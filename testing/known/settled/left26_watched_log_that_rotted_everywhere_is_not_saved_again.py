"""Every copy of a part of a watched log rots, so the archives still know of that part. Not even `write-off` used to have it saved again.

Right: it is saved again unasked, and so is another that rots after a `write-off`.
"""

# Play: 80 s, race

from _known import *

mesh = Mesh()
gauge, flags = mesh.gauge, [mesh.logger, "--disk-budget", "1kB"]


def is_saved_again(name):
    """After every copy of a part of this log has rotted."""
    log, earlier = mesh.logger / name, set(mesh.root.glob("a[0-9]/data/large/*"))
    append(log, noise(5_000_000))
    gauge.watch(*flags)
    gauge.settle(seconds=300)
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


first = is_saved_again("level.csv")
gauge("write-off")
second = is_saved_again("flow.csv")
verdict(not (first and second), f"the logs are saved again: {first}, {second}")
