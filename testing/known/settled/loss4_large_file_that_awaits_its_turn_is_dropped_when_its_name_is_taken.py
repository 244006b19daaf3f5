"""Large files that a look has found finished, and that the gateway has open as they await their turn to be packed, are never saved if they are
deleted and the next recordings take their names. They are no earlier versions, and there is no alert. 3246982c saved all.
That breaks P98, "`ls --versions` shows every picture" and "the gateway keeps recently changed files open" (WATCHING.md).

Right: they are saved through their handles, as they are if no file takes their names (--control).
"""
# Play: 120 s, race
from _known import *

mesh = Mesh()
gauge, staged, folder = mesh.gauge, mesh.root / "staged", mesh.logger / "channels"
staged.mkdir()
for n in range(8):
    (staged / f"{n}.raw").write_bytes(b"\0\1" + rows(n * 10**6, n * 10**6 + 150_000 + n).replace(b"\n", b"\0"))
gauge.watch(mesh.logger)
gauge.settle()
before = gauge.status()["link"]["sent"]
staged.rename(folder)
until(lambda: gauge.status()["link"]["sent"] > before + 5000, "the first is not sent")
for file in list(folder.iterdir()):
    file.unlink()
    FAULT and file.write_bytes(b"\0\1 the next recording of " + file.name.encode())
# Packing them takes as long as this host needs, and only what is saved in the end is judged. The timeout makes a hang a
# verdict, where the runner would only try again.
sync = time.sleep(3) or gauge.may("sync", "--timeout", "270s", limit=None)
saved = {it["size"] for it in mesh.ada.j("ls", "--versions", "gauge/") if it["size"] > 1000}
verdict(len(saved) < 8, f"{len(saved)} of 8 recordings were saved; sync exits {sync.rc}; alerts {gauge.alerts()}")
