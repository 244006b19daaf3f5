"""One flipped bit in an unsent file loses every later file that is like it, if the card has no room for a second copy.

The bit flips before the first of those is saved. With room, making the second copy notices that, and they go whole. Without,
`Outbox::protect_base` (store/src/outbox/mending.rs) makes parity of the body as it finds it, and checks no hash. So the
parity keeps the damage, and the base counts as safe. A full card makes no parity by itself, so this can be days later.

That breaks P9 ("costs only the damaged records") and B16, and is what the fix of left21 leaves. Right: the base is checked
as its parity is made, and no delta rests on a rotten one. With --control the card has room.
"""

# Play: 15 s, race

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
flip(first)
for day in range(1, 6):
    table[50_000 + day * 1000 : 50_100 + day * 1000] = os.urandom(100)
    # With no room for a file, the watcher saves none.
    if len(files) == day - 1 and gauge.deliver(mesh.logger / f"day-{day}.bin", table):
        files[f"day-{day}.bin"] = bytes(table)
gauge.stop()
(gauge.dir / "ballast").unlink()
shutil.rmtree(mesh.logger)
radio.allow(mesh.A)
gauge.start().may("sync", "--timeout", "30s")
gauge.may("write-off"), gauge.may("sync", "--timeout", "30s")
arrived = sum(mesh.ada.may("get", "--stale", f"gauge/{name}").out == data for name, data in files.items())
verdict(arrived < len(files), f"after one bit in the first file, {arrived} of {len(files)} later ones can be read")
