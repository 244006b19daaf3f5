"""`tail -n 100000` of one table with very wide rows holds all that it prints in the node's memory.

It breaks P111. Right: the node stays within 512 MiB. With --control it is `-n 1000`.
"""

# Play: 30 s, steady

import subprocess
from pathlib import Path

from _client import put
from _mesh import FAULT, PROGRAM, ROOT, RUNNING, mesh, start, verdict

mesh()
put("spectra.csv", (b"1.25," * 800 + b"\n") * 80_000)
start("ada")
words = ["tail", "-n", "100000" if FAULT else "1000", "gauge/spectra.csv"]
tail = subprocess.Popen([PROGRAM, "--dir", ROOT / "ada", *words], stdout=subprocess.PIPE)
assert sum(1 for _ in tail.stdout) == (80_000 if FAULT else 1000)
peak = int(Path(f"/proc/{RUNNING['ada'].pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
verdict(peak > 512, f"the node's peak is {peak} MiB")
