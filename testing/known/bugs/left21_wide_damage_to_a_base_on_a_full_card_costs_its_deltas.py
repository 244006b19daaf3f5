"""A gateway with no link saves twenty similar files on a card that has no room for a second copy of the first. It saves
the later ones as deltas all the same. Sixteen sectors of the first then rot, and all twenty are lost.

It is what the fix of known4 leaves, and breaks P9 ("costs only the damaged records"). Right: every other file is
saved and arrives, as it does on a card with room (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, table, files = mesh.gauge, bytearray(os.urandom(8_000_000)), {}
radio, folder = Firewall([gauge], []), gauge.image()
sp.run(["mount", "-t", "tmpfs", "-o", "size=100m", "card", gauge.dir], check=True)
MOUNTS.append(gauge.dir)
shutil.copytree(folder, gauge.dir, dirs_exist_ok=True)
gauge.watch(mesh.logger)
assert gauge.deliver(mesh.logger / "day-0.bin", table)
first = max((it for it in gauge.dir.glob("data/**/*") if it.is_file()), key=lambda it: it.stat().st_size)
(gauge.dir / "ballast").write_bytes(bytes((shutil.disk_usage(gauge.dir).free - 7_000_000) * FAULT))
for day in range(1, 20):
    table[50_000 + day * 1000 : 50_100 + day * 1000] = os.urandom(100)
    if not gauge.deliver(mesh.logger / f"day-{day}.bin", table):
        verdict(True, f"day-{day}.bin is not saved, though its change would fit. The alerts: {gauge.alerts()}")
    files[f"day-{day}.bin"] = bytes(table)
gauge.stop()
(gauge.dir / "ballast").unlink()
shutil.rmtree(mesh.logger)
overwrite(first, 4_096_000, os.urandom(16 * 4096), keeps_parity=True)
radio.allow(mesh.A)
gauge.start().may("sync", "--timeout", "30s")
gauge.may("write-off"), gauge.may("sync", "--timeout", "30s")
arrived = sum(mesh.ada.may("get", "--stale", f"gauge/{name}").out == data for name, data in files.items())
verdict(arrived < len(files), f"after damage to the first file, {arrived} of {len(files)} later ones can be read")
