"""With no link, a gateway refuses a change of three bytes to an unsent file of 200 MB as "disk full", though 24 MB are free.

That is loss9 again, for any file that is over eight times the free room. The fix of left21 brought it back: if a base has no
room for a second copy, `Memos::secure` (node/src/save/deltas/memos/mod.rs) now needs `Outbox::protect_base` to succeed. Its
`write_parity` (store/src/outbox/mending.rs) asks for an eighth of the base's size, which is twice what it writes. The file
then has to go whole, which cannot fit. That breaks P2.

Right: the delta of 1 kB is saved, as it was before that fix, and as it is with 40 MB free (--control).
"""

# Play: 25 s, steady

from _known import *

mesh = Mesh()
gauge, file, folder = mesh.gauge, mesh.logger / "table.bin", mesh.gauge.image()
sp.run(["mount", "-t", "tmpfs", "-o", "size=280m", "card", gauge.dir], check=True)
MOUNTS.append(gauge.dir)
shutil.copytree(folder, gauge.dir, dirs_exist_ok=True)
Firewall([gauge], [])
file.write_bytes(os.urandom(200_000_000))
gauge.watch(mesh.logger)
until(lambda: sum(it["size"] for it in gauge.j("ls", ok=False)) >= file.stat().st_size, "it is not saved")
before = gauge.count("unreplicated")
(gauge.dir / "ballast").write_bytes(bytes(shutil.disk_usage(gauge.dir).free - (24 if FAULT else 40) * 1_000_000))
overwrite(file, 1_000_000, b"new")
is_saved = within(30, lambda: gauge.count("unreplicated") > before)
verdict(not is_saved, f"{shutil.disk_usage(gauge.dir).free >> 20} MiB are free; saved: {is_saved}; alerts {gauge.alerts()}")
