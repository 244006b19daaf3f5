"""`put card/.` saves card/level.csv, where `cp -r card/.` gives level.csv. So the name that was meant goes on reading
as its old version.

Right: the folder's files are saved without its name, as with `cd card && put .`, which is the --control.
"""

# Play: 5 s, race

import os

from _client import names
from _mesh import FAULT, LOGGER, bm, mesh, verdict

mesh()
(LOGGER / "level.csv").write_text("1,2\n")
os.chdir(LOGGER)
bm("gauge", "put", "--wait", f"{LOGGER}/." if FAULT else ".")
verdict(names()[0] != ["gauge/level.csv"], f"saved as {names()[0]}")
