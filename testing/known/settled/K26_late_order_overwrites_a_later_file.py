"""An admin sends a logger's program with no link. Another then sends a later one, and 256 other files. When the first
laptop syncs, its older file overwrites the later one in the inbox. That breaks P134 and "of two orders for one file's
name, the later stands".

Right: the later stays, as it does after fewer other files (--control).
"""

# Play: 30 s, race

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


send(ben, "logger.cr1", b"older", "--sync-timeout", "0s")
time.sleep(2)
send(ada, "logger.cr1", b"later")
for n in range(1, 257 if FAULT else 17):
    send(ada, f"other-{n}", b"%d" % n)
    n % 16 or until(lambda: gauge("sync") and (inbox / f"other-{n}").exists(), "the files do not arrive")
assert (inbox / "logger.cr1").read_bytes() == b"later"
link.allow(mesh.A)
within(15, lambda: ben("sync") and gauge("sync") and (inbox / "logger.cr1").read_bytes() == b"older")
verdict((inbox / "logger.cr1").read_bytes() != b"later", f"the inbox has {(inbox / 'logger.cr1').read_bytes()}")
