"""Two archives only dial out. One of them is full. Those that listen raise an alert for it, and the other never does, so its `notify` is silent (P101, P104).

Right: it raises that too. With --control the full archive listens.
"""

# Play: 40 s, race

from _keys import *

ada, archives = mesh(3)
full, other = Node("full", listens=not FAULT), Node("other", listens=False)
full.dir.mkdir()
sp.run(["mount", "-t", "tmpfs", "-o", "size=20m,mode=700", "full", full.dir], check=True)
for archive in enrol(ada, "archive", [full, other]):
    archive.start()
settle(ada, [*archives, full, other])
ada.put("film.bin", os.urandom(25_000_000), "--wait")
until(lambda: all("archive_disk_full" in it.alerts() for it in archives), "those that listen raise nothing", 120)
verdict(not within(20, lambda: "archive_disk_full" in other.alerts()), f"the other that only dials has the alerts {other.alerts()}")
