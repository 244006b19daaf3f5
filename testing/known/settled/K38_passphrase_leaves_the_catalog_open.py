"""A laptop has a passphrase, and is shut down or killed. Its disk shows no name of a file that it has listed, read or pinned,
before the passphrase was set or after. Its pins can still be read offline, with the passphrase and once that is removed. That is P74.

With --control it has listed nothing before the passphrase.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
ben, passphrase = mesh.analyst("ben"), mesh.root / "passphrase"
passphrase.write_text("seven otters in a weir")
names = ["gauge/otter-holt-at-mill-bend.jpg", "gauge/second-holt-at-mill-bend.jpg"]
telling = lambda: [it.name for it in ben.dir.rglob("*") if it.is_file() and b"holt-at-mill-bend" in it.read_bytes()]


def save_and_read(name):
    mesh.gauge.put(name.removeprefix("gauge/"), b"a picture", "--wait")
    ben("ls"), ben("get", name), ben("pin", name)


FAULT and save_and_read(names[0])
ben("passphrase", "--from", passphrase)
found = telling()
ben.env = {"BLINDMESH_PASSPHRASE_FILE": str(passphrase)}
ben.start()
for name in names[FAULT:]:
    save_and_read(name)
ben.stop(signal.SIGKILL)
found += telling()
if not found:
    for archive in mesh.A:
        archive.stop()
    for _ in range(2):
        assert [ben("get", "--stale", name).out for name in names] == [b"a picture"] * 2
        ben("passphrase", "--remove")
verdict(found, f"the name is in {found}")
