"""With no link, a gateway refuses a change of three bytes to an unsent file of 35 MB as "disk full", though 25 MB are
free. 3246982c saved it as a delta of 1 kB. There is no room for the base's second copy, and so the file has to go
whole, which does not fit either. That breaks P2.

Right: it is saved, as it is on a card with room for the second copy (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file, folder = mesh.gauge, mesh.logger / "table.bin", mesh.gauge.image()
sp.run(["mount", "-t", "tmpfs", "-o", f"size={60 if FAULT else 100}m", "card", gauge.dir], check=True)
MOUNTS.append(gauge.dir)
shutil.copytree(folder, gauge.dir, dirs_exist_ok=True)
Firewall([gauge], [])
file.write_bytes(os.urandom(35_000_000))
gauge.watch(mesh.logger)
until(lambda: sum(it["size"] for it in gauge.j("ls", ok=False)) >= file.stat().st_size, "it is not saved")
before = gauge.count("unreplicated")
overwrite(file, 1_000_000, b"new")
is_saved = within(30, lambda: gauge.count("unreplicated") > before)
verdict(not is_saved, f"{shutil.disk_usage(gauge.dir).free >> 20} MiB are free; saved: {is_saved}; alerts {gauge.alerts()}")
