"""After a logger has appended its daily file to a longer one, `sync` exits 0 and `get -r` then gives that day's rows
twice, in silence.

The logger adds `today.csv` to `year.csv`, deletes it, and begins a new one. The gateway has its default settings. The
look that `sync` asks for saves the longer `year.csv`, but only the next look says that the daily file was merged. Until
that has arrived, the day is also listed as `today~….csv`. The logger's folder never was like that, and a nightly job
counts those rows twice.

That breaks P58 ("never repeated"). Right: each row once, or a warning. With --control there is a second `sync`.
"""

# Play: 10 s, race

from _mesh import *


def add(name, text):
    with open(LOGGER / name, "a") as file:
        file.write(text)


mesh()
add("year.csv", csv(0, 300))
start("gauge", "--watch", LOGGER)
start("ada")
for first in (300, 350):
    add("today.csv", csv(first, 50))
    settle(0)
add("year.csv", (LOGGER / "today.csv").read_text())
(LOGGER / "today.csv").unlink()
add("today.csv", csv(400, 3))
for _ in range(1 if FAULT else 2):
    settle(0)
rows, get = mirrored_rows("gauge/")
verdict(
    len(rows) > len(set(rows)) and get.returncode == 0 and not get.stderr,
    f"get -r exited {get.returncode}, said {get.stderr.decode()[:200]!r}, and gave {len(rows)} rows for the logger's 403",
)
