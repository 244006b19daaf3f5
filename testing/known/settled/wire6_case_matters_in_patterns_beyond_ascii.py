"""`watch-ignore = ["privé"]` does not cover the folder PRIVÉ, so its files are published for good, though "case does
not matter".

Only ASCII letters are folded. `hold-back`, `watch-logs` and the priorities use the same patterns, and a FAT card gives
names in capitals.

Right: the folder is left alone. With --control the names are `prive` and PRIVE.
"""

# Play: 5 s, race

from _gate import Station
from _mesh import FAULT, ROOT, mesh, verdict

word = "privé" if FAULT else "prive"
mesh()
(ROOT / "gauge/config.toml").write_bytes(f'watch-ignore = ["{word}"]\n'.encode())
gauge = Station()
gauge.add(f"{word.upper()}/owners.csv", "1,a landowner's address\n")
gauge.add("level.csv", "1,2\n")
gauge.start().sync()
names = [name for name, _ in gauge.names()]
verdict(names != ["level.csv"], f"published: {names}")
