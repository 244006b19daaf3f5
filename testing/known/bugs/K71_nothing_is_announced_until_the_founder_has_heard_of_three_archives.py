"""A mesh is founded with no archives, and a second admin admits the first three while the founder's laptop is away. No write is confirmed (P3).

Right: `put --wait` exits 0. With --control the founder syncs.
"""

# Play: 30 s, steady

from testing.fleet.machine import was_killed

from ..mesh import Mesh
from ..outcome import FAULT, said, verdict

with Mesh() as mesh:
    [ben] = mesh.enrol("analyst", ["ben"], "--admin")
    archives = mesh.enrol("archive", ["north", "south", "east"], by=ben)
    [gauge] = mesh.enrol("gateway", ["gauge"], by=ben)
    for archive in archives:
        archive.start()
    ben.call("sync", check=False)
    if not FAULT:
        ben.call("export", mesh.root / "roster")
        mesh.admin.call("import", mesh.root / "roster")
        mesh.admin.call("sync", check=False)
    run = gauge.run("put", "--wait", "--name", "level", "-", data=b"1.42", limit_s=25)
    verdict(not was_killed(run) and run.returncode == 0, said(run))
