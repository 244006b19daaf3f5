"""A row of a laptop's catalog has rotted. `ls` meets it after its check has passed, and the catalog is rebuilt; but on
a slow link the capsules do not come within the rebuild's 1.5 s, so the batches stay sealed and nameless. `ls` and `get
-r` then go on with the doubts from before the rebuild: files are missing or older, with exit 0 and no warning. That
breaks "if a read prints no warning, you have the latest version".

Right: a rebuild is followed by another check. The control leaves the rot out.
"""

import json
import shutil

from ..links import Link
from ..mesh import Mesh, tree
from ..outcome import FAULT, setup, verdict

with Mesh() as mesh:
    admin, (gauge,) = mesh.admin, mesh.usual()
    gauge.put("level.csv", b"older", "--wait")
    for day in range(150):  # each start of a gateway, and each day, is a capsule
        gauge.put(f"day/{day:03}.csv", b"%d" % day)
    gauge.put("level.csv", b"newer", "--wait")
    right = admin.lines("ls", "--names")
    setup(len(right) == 151, "the files are not all listed")
    catalog = admin.dir / "data/catalog/catalog.sqlite"
    if FAULT:
        catalog.write_bytes(catalog.read_bytes().replace(b"gauge/day/001.csv", b"gauge/day/001.csw"))
    link = Link(delay_s=0.05, down=32_000)  # 256 kbit/s
    link.guard(admin)
    shutil.copytree(admin.dir, mesh.root / "image")
    ls = admin.call("ls", "--names", "--json", check=False)
    listed = [json.loads(line) for line in ls.stdout.splitlines()]
    print(f"ls: exit {ls.returncode}, {len(listed)} of 151 names, and on standard error {ls.stderr[:200]!r}")
    shutil.rmtree(admin.dir)
    shutil.copytree(mesh.root / "image", admin.dir)
    get = admin.call("get", "-r", "gauge/", "-o", mesh.root / "copy", check=False)
    copy = tree(mesh.root / "copy")
    print(
        f"get -r: exit {get.returncode}, {len(copy)} of 151 files, level.csv {copy.get('gauge/level.csv')}, and on "
        f"standard error {get.stderr[:200]!r}"
    )
    is_copy_right = len(copy) == 151 and copy["gauge/level.csv"] == b"newer"
    verdict(
        (ls.returncode or ls.stderr or listed == right) and (get.returncode or get.stderr or is_copy_right),
        "files are left out in silence",
        is_race=True,
    )
