"""The flood alarm does not print a row that has arrived, while earlier rows of its log are held back. They might have a new header.

It breaks Q19. Right: the flood is printed, since they have none. With --control nothing is held back.
"""

# Play: 30 s, steady

import subprocess

from ..mesh import Mesh, held
from ..outcome import FAULT, until, verdict, within

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    laptop, log, printed = mesh.admin, mesh.folder() / "level.csv", mesh.root / "printed"

    def save(text, held_back="*.mp4"):
        with open(log, "a") as file:
            file.write(text)
        before = held(gauge)
        gauge.start("--watch", log.parent, "--watch-gather-for", "0s", "--hold-back", held_back)
        until(lambda: held(gauge) > before, "the gateway does not save its log")
        gauge.call("sync", "--allow-held-back")
        gauge.stop()

    laptop.start()
    save("time,Level\n2026-11-01 00:00,0.45\n")
    with open(printed, "w") as output:
        words = "rows", "*/level*", "--columns", "Level", "--last", "1", "--follow", "--json"
        alarm = laptop.spawn(*words, stdout=output, stderr=subprocess.DEVNULL)
    until(lambda: "0.45" in printed.read_text(), "the alarm does not begin")
    save("2026-11-01 01:00,0.46\n", "level.csv" if FAULT else "*.mp4")
    save("2026-11-01 02:00,2.31\n")
    until(lambda: b"2.31" in laptop.call("rows", "*/level*", check=False).stdout, "the flood does not arrive")
    is_printed = within(15, lambda: "2.31" in printed.read_text())
    alarm.kill()
    verdict(is_printed, "the flood has arrived, and the alarm has not printed it")
