"""A laptop has a passphrase, and is shut down. Its disk still shows the name of each file that it has listed.

That is a hole in P74. Right: no name can be found without the passphrase. With --control it has listed nothing.
"""

# Play: 5 s, steady

from _known import *

mesh = Mesh()
ben, passphrase = mesh.analyst("ben"), mesh.root / "passphrase"
passphrase.write_text("seven otters in a weir")
ben("passphrase", "--from", passphrase)
mesh.gauge.put("otter-holt-at-mill-bend.jpg", b"a picture", "--wait")
ben.env = {"BLINDMESH_PASSPHRASE_FILE": str(passphrase)}
ben("ls" if FAULT else "sync")
telling = [it.name for it in ben.dir.rglob("*") if it.is_file() and b"holt-at-mill-bend" in it.read_bytes()]
verdict(telling, f"the name is in {telling}")
