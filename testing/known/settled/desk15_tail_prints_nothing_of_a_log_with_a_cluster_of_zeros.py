"""`tail` prints no row of a log, calls it not text and exits 0, if one 32 kB cluster of zeros lies before its last row.

A power cut leaves that on a FAT card. With --control there are 4 kB of zeros.
"""

# Play: 20 s, race

from _client import put
from _mesh import FAULT, bm, csv, mesh, verdict

mesh()
put("level.csv", csv(0, 500).encode() + bytes(32768 if FAULT else 4096) + csv(500, 1).encode())
run = bm("ada", "tail", "gauge/level.csv", check=False)
rows = run.stdout.count(b"\n")
verdict(rows < 9, f"it printed {rows} rows, exited with {run.returncode}, and said {run.stderr}")
