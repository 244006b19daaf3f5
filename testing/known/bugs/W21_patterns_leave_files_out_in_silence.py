"""READING.md says that `?` stands for one letter, `{a,b}` for either, and that `**` crosses folders. But `?` and
`[...]` match one byte, so they miss `nível.csv`; `**.csv` does not cross folders; and `{,-2}` never takes its empty
choice. `ls`, `get -r` and Python's `glob` leave those files out, with exit 0 and no warning.

Right: they match, or the pattern is refused. The control spells the same choices in ways that work.
"""

import blindmesh

from ..mesh import Mesh, put_many, tree
from ..outcome import FAULT, verdict

with Mesh() as mesh:
    admin, (gauge,), found = mesh.admin, mesh.usual(), {}
    put_many(
        gauge,
        [(name, b"1") for name in ["nivel.csv", "nível.csv", "top.dat", "2027/01.dat", "rain.txt", "rain-2.txt"]],
        "--wait",
    )
    patterns = (
        ["n?vel.csv", "n[ií]vel.csv", "**.dat", "rain{,-2}.txt"]
        if FAULT
        else ["n*vel.csv", "n{i,í}vel.csv", "**/*.dat", "rain*.txt"]
    )
    for number, pattern in enumerate(f"gauge/{pattern}" for pattern in patterns):
        ls, copy = admin.call("ls", "--names", "--json", pattern, check=False), mesh.root / str(number)
        get = admin.call("get", "-r", pattern, "-o", copy, check=False)
        found[f"ls {pattern}"] = 2 if ls.returncode else len(ls.stdout.splitlines())
        found[f"get -r {pattern}"] = 2 if get.returncode else len(tree(copy))
    found["Python's glob"] = len(blindmesh.FileSystem(dir=admin.dir).glob(f"gauge/{patterns[0]}"))
    verdict(set(found.values()) == {2}, f"of two files each, they find {found}")
