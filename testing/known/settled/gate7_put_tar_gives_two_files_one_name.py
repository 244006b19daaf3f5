"""`put --tar --wait` exits 0 though two different files of its one stream get the same name, so the second hides the
first.

`tar cf - -C north . -C south .` has ./level.csv twice. `put north/level.csv south/level.csv` is refused, and so are two
streams that share a name. One stream gets only a remark.

It breaks P16 ("`put` refuses if two files would get one name"). Right: `put` fails. --control gives them two
names.
"""

# Play: 5 s, steady

import subprocess

from _gate import Station
from _mesh import FAULT, ROOT, bm, csv, mesh, verdict

mesh()
gauge, contents = Station().start(), [csv(0, 100).encode(), csv(1000, 100).encode()]
for folder, name, data in zip(["north", "south"], ["level.csv", "level.csv" if FAULT else "level2.csv"], contents):
    (ROOT / folder).mkdir()
    (ROOT / folder / name).write_bytes(data)
stream = subprocess.run(
    ["tar", "cf", "-", "-C", ROOT / "north", ".", "-C", ROOT / "south", "."], capture_output=True, check=True
).stdout
put = bm("gauge", "put", "--tar", "--wait", "-", data=stream, check=False)
files, code, warnings = gauge.mirror()
listed = sum(data in files.values() for data in contents)
verdict(
    listed < 2 and put.returncode == 0,
    f"put exits {put.returncode} and says {put.stderr.decode()!r}; get -r exits {code} and gives {listed} of the 2 files",
)
