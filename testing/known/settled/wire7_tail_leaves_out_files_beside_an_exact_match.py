"""`tail '*/level'` leaves out a whole station, with exit 0 and no warning, if another station has a file of just that
name.

weir keeps level/2027.csv, and gauge has one file called level. `ls`, `du` and `get -r` take both, as "a match of a
folder takes all that is in it". `tail` tries the exact names first, and lists only if no station has one. So what it
prints of weir depends on gauge's files.

Right: `tail` has a row of each file that `ls` lists. With --control gauge has a folder too.
"""

# Play: 5 s, race

import json

from _client import names, put
from _mesh import FAULT, bm, mesh, verdict

mesh(("gauge", "weir"))
put("level" if FAULT else "level/2027.csv", b"1,100\n")
put("level/2027.csv", b"1,2400\n", "weir")
listed, _ = names("*/level")
run = bm("ada", "tail", "--json", "*/level", check=False)
tailed = sorted({json.loads(line)["name"] for line in run.stdout.splitlines()})
verdict(
    tailed != listed and not run.returncode and not run.stderr,
    f"ls has {listed}, and tail {tailed}; exit {run.returncode}, {run.stderr}",
)
