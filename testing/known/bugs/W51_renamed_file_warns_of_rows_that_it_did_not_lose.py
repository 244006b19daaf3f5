"""Two seeded histories, in which a logger renames a file, and its gateway's card rots or is put back from an image.

Right: a read warns of lost rows only where the gateway did not see the logger replace the file.
"""

import shutil
import subprocess

from ..outcome import FAULT, setup, verdict

setup(shutil.which("blindmesh-histories"), "blindmesh-histories is not built")
plays = [["blindmesh-histories", f"--from={seed}", "--seeds=1"] for seed in ([972, 1222] if FAULT else [0])]
told = [subprocess.run(play, capture_output=True, text=True).stdout.partition("\n")[0] for play in plays]
verdict(not any("false alarm" in line for line in told), "; ".join(told))
