"""A seeded history of the simulator, with three archives. One loses its disk around a laptop's removal, and refills.
It then has some batches from before the removal, but never signs for them.

Right: all that was saved is replicated in the end. Any change of timing may hide it from this seed.
"""

import shutil
import subprocess

from ..outcome import FAULT, setup, verdict

setup(shutil.which("blindmesh-sim"), "blindmesh-sim is not built")
play = ["blindmesh-sim", "--erasure", f"--from={72000172 if FAULT else 0}", "--seeds=1"]
told = subprocess.run(play, capture_output=True, text=True).stdout
verdict("never drained" not in told, told[:80], is_race=FAULT)
