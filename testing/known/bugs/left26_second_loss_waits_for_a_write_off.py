"""Every copy of a part of a watched log rots, and the gateway saves the log again. So it goes with a later log, which is
not saved again until somebody runs `write-off` on the gateway. That bound keeps an archive that lies from spending its radio.

It is what the fixes of weir6 leave, and breaks P19. Right: both are saved again. With --control `write-off` is run between.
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
    gauge.settle()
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
    read = lambda: mesh.ada.may("get", "--stale", f"gauge/{name}").out
    return within(30, lambda: gauge.may("sync", "--timeout", "10s") and read() == log.read_bytes())


assert is_saved_again("level.csv")
FAULT or gauge("write-off")
is_whole = is_saved_again("flow.csv")
verdict(not is_whole, f"the second log is saved again: {is_whole}")
