"""With `BLINDMESH_PASSPHRASE_FILE=passphrase.txt`, every command works and every Python read fails.

The package starts the program in the root folder, and makes only `BLINDMESH_DIR` absolute.

Right: Python reads the file. With --control the path is absolute.
"""

# Play: 5 s, race

import os

from _client import put
from _mesh import FAULT, ROOT, bm, mesh, verdict

import blindmesh

mesh()
put("level.csv", b"1,2\n")
(ROOT / "passphrase.txt").write_text("a long enough passphrase for a laptop\n")
bm("ada", "passphrase", "--from", ROOT / "passphrase.txt")
os.chdir(ROOT)
os.environ["BLINDMESH_PASSPHRASE_FILE"] = "passphrase.txt" if FAULT else str(ROOT / "passphrase.txt")
assert bm("ada", "get", "gauge/level.csv").stdout == b"1,2\n"
try:
    answer = blindmesh.FileSystem(dir=ROOT / "ada").cat_file("gauge/level.csv")
except blindmesh.Error as error:
    answer = error
verdict(answer != b"1,2\n", f"`get` reads it, and Python gives {answer!r}")
