"""The archives are upgraded, and a gateway that nobody can visit still runs 313f794. All that it saves stays on its card.

That breaks P6, and P107 as it first was. Right: its data reaches the archives. With --control it is upgraded too.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh(program=old("313f794"))
mesh.gauge.put("before.txt", b"1.41", "--wait")
for node in [mesh.ada, *mesh.A] if FAULT else mesh.nodes:
    node.program = BIN
    node.p and node.restart()
mesh.settle()
mesh.gauge.put("level.txt", b"1.42")
sync = mesh.gauge.may("sync", "--timeout", "15s" if FAULT else "60s")
held = [archive.count("held") for archive in mesh.A]
verdict(min(held) < 2, f"the archives hold {held} of its two objects; sync: {said(sync)}")
