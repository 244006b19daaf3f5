"""A laptop is put back from a backup in which a file was unsent. It had sent that since, and then a later version. `put --wait`
of the first bytes said `unchanged`, and exited with 0, but the name read as the later version, in silence.

A copy in the outbox stood for the file with no word from the archives, though the disk may be an old one.

That broke P31, and "if its name is certain to read as those bytes already". Right: the name reads as what was put last, or the read
tells of a conflict. With --no-link the laptop puts the file before it has a link. With --control it is not put back.
"""

# Play: 15 s, steady, --no-link

from _known import *

mesh = Mesh()
ben, file = mesh.analyst("ben"), mesh.logger / "plan.txt"
link = Firewall([ben], mesh.A)
file.write_bytes(b"first"), ben("put", file)
assert ben.count("unreplicated") == 1
backup = ben.image()
file.write_bytes(b"second"), ben("put", "--wait", file)
FAULT and ben.restore(backup)
file.write_bytes(b"first")
if "--no-link" in sys.argv:
    link.allow([])
    put = ben("put", file)
    link.allow(mesh.A), ben("sync")
else:
    put = ben("put", "--wait", file)
read = mesh.ada.may("get", "ben/plan.txt")
verdict(read.out != b"first" and "conflicting" not in read.err, f"put: {put.out[-30:]}; get: {said(read)}")
