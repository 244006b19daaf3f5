"""`tail --follow` and `rows --follow` never print a gauge's dry hours that arrived while another gauge's log was retracted.

Each follows only `north*`. While `south.csv` is retracted, the rows of `north.csv` that equal its rows are left out, with
a warning. They are not noted as owed. After `retract --undo`, `rows` has them, and neither follower ever prints them, so a
database that is kept by `--bookmarks -` lacks them for good.

It breaks Q172 and Q173 (each row that arrives; a program loses no row), Q19 and P44. Right: all twenty rows, at the
latest after the undo. With --control nothing is retracted.
"""

# Play: 40 s, steady

import datetime
import json
import subprocess

from ..mesh import Mesh
from ..outcome import FAULT, until, verdict, within


def rows(hours, is_stuck):
    rain = lambda hour: 0.0 if is_stuck or hour % 10 < 9 else 0.2
    return "".join(f"{datetime.datetime(2026, 11, 1) + datetime.timedelta(hours=it)},{rain(it)}\n" for it in hours)


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, folder = mesh.admin, mesh.folder()

    def add(hours):
        for name in "south.csv", "north.csv":
            with open(folder / name, "a") as file:
                file.write(rows(hours, name == "south.csv"))
            gauge.call("sync")

    def hours_of(command):
        lines = map(json.loads, (mesh.root / command).read_text().split("\n")[:-1])
        times = (it.get("time") or it["row"] for it in lines)
        return {int(it[11:13]) for it in times if it.startswith("2026")}

    for name in "south.csv", "north.csv":
        (folder / name).write_text("time,rain\n")
    admin.start()
    gauge.start("--watch", folder, "--watch-gather-for", "0s")
    add(range(10))
    followers = {}
    for command, *flags in ["tail", "--all"], ["rows"]:
        with open(mesh.root / command, "w") as output:
            words = command, "gauge/north*", "--follow", "--json", *flags
            followers[command] = admin.spawn(*words, stdout=output, stderr=subprocess.DEVNULL)
    until(lambda: all(9 in hours_of(it) for it in followers), "the followers do not begin")

    if FAULT:
        admin.call("retract", "gauge/south.csv")
    add(range(10, 20))
    until(lambda: all(19 in hours_of(it) for it in followers), "the followers do not print the wet hour")
    if FAULT:
        admin.call("retract", "--undo", "gauge/south.csv")
    lacking = lambda: {it: sorted(set(range(20)) - hours_of(it)) for it in followers}
    within(30, lambda: not any(lacking().values()))
    count = len(admin.lines("rows", "gauge/north*"))
    for follower in followers.values():
        follower.kill()
    verdict(not any(lacking().values()), f"`rows` has {count} rows, and the followers never print the hours {lacking()}")
