"""Under shares, all holders of a laptop's write are off, and the other archives have restarted since. The laptop syncs, and
may offer its copy, which has no keys. The holders then come back.

Right: every `sync` ends, the file reads, and no archive is left with an alert about keys.
"""

# Play: 60 s, race

from _known import *

mesh = Mesh(12, request=lambda n: ["--room", "1GB"])
mesh.ada("copies", "3", "--yes")
writer, data = mesh.analyst("writer"), os.urandom(300_000)
writer.put("table.bin", data, "--wait")
mesh.spread()
holders = [it for it in mesh.A if list(it.dir.glob("data/large/*"))]
assert 3 <= len(holders) <= 4
for archive in mesh.A:
    archive.stop()
for archive in set(mesh.A) - set(holders):
    archive.start()
during = [writer.may("sync", "--timeout", "60s") for _ in range(2)]
for archive in holders:
    archive.start()
mesh.settle()
is_read = within(30, lambda: mesh.ada.may("get", "writer/table.bin").out == data)
is_calm = within(60, lambda: not any("keys_lost" in it.alerts() for it in mesh.A))
after = writer.may("sync", "--timeout", "60s")
verdict(
    any("timed out" in it.err for it in during) or after.rc or not (is_read and is_calm),
    f"syncs exit {[it.rc for it in during]} and {after.rc}; it reads: {is_read}; no alert is left: {is_calm}",
)
