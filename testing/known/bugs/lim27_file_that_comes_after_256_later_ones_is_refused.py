"""An admin sends a file with no link. Another then sends over 256 files of other names. When the first laptop syncs, its file is refused (P130).

Right: it arrives, as it does after fewer other files (--control).
"""

# Play: 60 s, race, heavy

from _known import *

mesh = Mesh()
ada, ben, gauge = mesh.ada, mesh.analyst("ben", "--admin"), mesh.gauge.start("--sync-interval", "1s")
gauge("sync")
time.sleep(2)
ben("sync")
ada.start()("sync")
link, inbox = Firewall([ben], []), gauge.dir / "inbox"


def send(admin, name, data, *flags):
    (mesh.root / name).write_bytes(data)
    admin("send", *flags, "gauge", mesh.root / name)


send(ben, "late.cr1", b"late", "--sync-timeout", "0s")
time.sleep(2)
for n in range(1, 273 if FAULT else 17):
    send(ada, f"other-{n}", b"%d" % n)
    n % 16 or until(lambda: gauge("sync") and (inbox / f"other-{n}").exists(), "the files do not arrive")
link.allow(mesh.A)
has_come = within(15, lambda: ben("sync") and gauge("sync") and (inbox / "late.cr1").exists())
verdict(not has_come, f"the late file has come: {has_come}; {[it for it in ben('orders').out.decode().splitlines() if 'late.cr1' in it]}")
