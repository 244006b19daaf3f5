"""The quick start's script for Grafana stops updating all stations when one station's last line is garbled.

`rows` writes the other stations' rows and exits 3, and `set -e` then leaves the old `river.prom` in place. Its samples have no
times, so Prometheus goes on taking them for present levels, through a flood. The script is taken from docs/RECIPES.md.

It breaks P35 ("Trouble at one station never stops you from reading another"). Right: the new level, or no level at all.
With --control the other station's last line is whole.
"""

# Play: 5 s, steady

import os
import re
import shutil
import subprocess
from pathlib import Path

from testing.known.mesh import Mesh
from testing.known.outcome import FAULT, setup, skip_unless, verdict

HEADER = (
    '"TOA5","site","CR1000","1","os","river","1","Level"\n"TIMESTAMP","RECORD","Level"\n"TS","RN","m"\n"","","Avg"\n'
)
FIRST = HEADER + '"2027-01-04 00:00:00",0,0.42\n'

skip_unless(shutil.which("jq"), "there is no jq")
recipe = re.search(r"metrics\.sh -->\s+```sh\n(.*?)```", Path("docs/RECIPES.md").read_text(), re.DOTALL)
setup(recipe, "the quick start has no such script")

with Mesh() as mesh:
    gauge, weir = mesh.usual(gateways=("gauge", "weir"))
    folder = mesh.folder("metrics")

    def levels():
        script = recipe[1].replace("/tmp/practice", str(folder))
        subprocess.run(["sh", "-c", script], env=os.environ | {"BLINDMESH_DIR": str(mesh.admin.dir)}, check=False)
        return "".join(path.read_text() for path in folder.glob("river.prom"))

    for gateway in gauge, weir:
        gateway.put("CR1000_Level.dat", FIRST.encode(), "--wait")
    setup('"gauge"} 0.42' in levels(), "the script gives no level")
    last = '"2027-01-04 00:1"2027-01-04 00:30:00",2,0.43\n' if FAULT else '"2027-01-04 00:30:00",2,0.43\n'
    weir.put("CR1000_Level.dat", (FIRST + last).encode(), "--wait")
    gauge.put("CR1000_Level.dat", (FIRST + '"2027-01-04 00:45:00",3,2.31\n').encode(), "--wait")
    shown = [levels() for _ in range(2)][-1]
    verdict('"gauge"} 0.42' not in shown, f"the gauge is at 2.31 m, and Prometheus is given {shown!r}")
