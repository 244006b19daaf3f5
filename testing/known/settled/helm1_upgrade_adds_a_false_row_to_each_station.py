"""An upgrade from the office adds a row to the station's table, and `rows STATION/ --since` exits 3 for good.

The program on trial saves `STATION/blindmesh-release.txt` among the logger's files. `rows STATION/`, as the handbook has it, then
gives a row that no logger wrote and three more columns ahead of the logger's own, with exit 0. With a period it exits 3.
Right: a rollout changes no table.
"""

# Play: 15 s, steady


from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within
from ..releases import sign_release, stage

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, logger = mesh.admin, mesh.folder()
    (logger / "level.csv").write_text("time,level\n2026-01-04 12:00,1.42\n2026-01-04 12:15,1.43\n")
    release = sign_release(mesh)
    gauge.start("--watch", logger)
    until(lambda: gauge.call("sync") and b"1.43" in admin.call("rows", "gauge/").stdout, "the rows do not arrive")
    queries = [("rows", "gauge/"), ("rows", "gauge/", "--since", "2026-01-01")]
    before = [admin.call(*query).stdout for query in queries]
    count = lambda: mesh.archives[0].status()["objects"]["known"]
    objects = count()

    if FAULT:
        admin.call("upgrade", "*", release)
        gauge.call("sync", check=False)
        until(lambda: stage(admin) == "on_trial", "no trial begins")
        within(30, lambda: count() > objects)
    until(lambda: gauge.call("sync", check=False).returncode == 0, "the gateway does not sync")

    after = [admin.call(*query, check=False) for query in queries]
    wrong = [
        f"`{' '.join(query)}` exits {run.returncode} with {run.stdout.decode()!r}, and it gave {table.decode()!r}."
        for query, run, table in zip(queries, after, before)
        if (run.returncode, run.stdout) != (0, table)
    ]
    verdict(not wrong, " ".join(wrong))
