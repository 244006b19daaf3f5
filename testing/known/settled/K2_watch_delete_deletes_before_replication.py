"""With no link, `--watch-delete` deletes the logger's file. One flipped bit on the gateway's card then loses all its
rows for good, where without that flag they are saved again (--control). That breaks B16.

Right: a file is deleted only once it is replicated.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file, data = mesh.gauge, mesh.logger / "level.csv", rows(1, 3000)
radio = Firewall([gauge], [])
file.write_bytes(data)
flags = ["--watch-finished-after", "1s"] + ["--watch-delete"] * FAULT
gauge.watch(mesh.logger, *flags)
until(lambda: gauge.count("unreplicated"), "nothing is saved")
is_deleted = within(8, lambda: not file.exists())
gauge.stop()
rot_unsent(gauge)
radio.allow(mesh.A)
gauge.watch(mesh.logger, *flags)
arrives = within(
    15, lambda: gauge.may("sync", "--timeout", "10s") and mesh.ada.may("get", "--stale", "gauge/level.csv").out == data
)
verdict(
    not arrives,
    f"deleted with no copy on any archive: {is_deleted}; after one flipped bit: {said(mesh.ada.may('get', '--stale', 'gauge/level.csv'))}",
)
