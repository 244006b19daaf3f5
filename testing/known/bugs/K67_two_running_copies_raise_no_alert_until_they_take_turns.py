"""Two copies of one gateway run side by side, and each syncs again and again. Each has saved a file. No machine raises
`cloned`, since they have not taken turns at saving.

That breaks P104. Right: some machine raises it, as one does if they save before each sync (--control).
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
copies = gauge, twin = mesh.gauge, mesh.node("twin")
gauge.put("first.txt", b"1", "--wait")
shutil.copytree(gauge.image(), twin.dir)
gauge.start(), twin.start()
is_told = lambda: any("cloned" in code for node in [*copies, *mesh.A] for code in node.alerts())
for turn in range(8):
    for copy in copies:
        if turn == 0 or not FAULT:
            copy.put(f"{copy.name}{turn}.txt", b"1")
        copy.may("sync", "--timeout", "10s")
verdict(not within(5, is_told), f"after eight syncs each, the alerts are {[it.alerts() for it in copies]}")
