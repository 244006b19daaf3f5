"""A gateway's card is put back, and with no link it imports a courier's file for the second time.
It delivers that file's order again, and runs its command again. That breaks P133 (an old card replays no order).

Right: the command runs once, as it does if the card is not put back (--control).
"""

from ..mesh import Mesh, image, restore
from ..outcome import FAULT, setup, until, verdict

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    runs, program, stick = (mesh.root / name for name in ("runs", "logger.cr1", "stick"))
    gauge.configure(f"on-receive = 'echo ran >> {runs}'")
    gauge.call("sync")
    until(lambda: any(it["name"] == "gauge" and it["version"] for it in mesh.admin.lines("members")), "no key comes")
    card = image(gauge)
    program.write_text("BeginProg")
    mesh.admin.call("send", "gauge", program)
    mesh.admin.call("export", stick)
    gauge.call("import", stick)
    setup(runs.exists(), "the file is not delivered")
    if FAULT:
        restore(gauge, card)
    gauge.call("import", stick)
    count = len(runs.read_text().split())
    verdict(count == 1, f"the command has run {count} times")
