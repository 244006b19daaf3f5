"""Each earlier release builds a mesh with history, a removed laptop and a backlog. Every node is killed, and upgraded.

Right: with two of the six archives still off, the backlog drains, and the old laptop and a new one read every version.
Those two then verify, and the phrase gives every file back.
"""

# Play: 240 s, steady, heavy

import random
import signal
import sys
import time

from _needs import old

from ...fleet.samples import rows, tar
from ..mesh import PROGRAM, Mesh
from ..outcome import expect, said, until, verdict

RELEASES = "bdbcb7d", "294150e", "313f794", "090a275", "3246982c", "412e7ab7"


def files_in(folder):
    paths = (it for it in folder.rglob("*") if it.is_file() and not it.name.startswith("."))
    return {str(it.relative_to(folder)): it.read_bytes() for it in paths}


def check(release):
    dice, latest, by_id = random.Random(), {}, {}

    def save(stage):
        files = {f"{stage}/{n}.csv": rows(dice, dice.randrange(1, 200), "small").encode() for n in range(150)}
        files |= {"same.csv": rows(dice, 50, stage).encode(), f"{stage}/large": dice.randbytes(9 << 20), "empty": b""}
        for line in gauge.lines("put", "--tar", "-", data=tar(files)):
            name = line["name"].removeprefix("gauge/")  # The first releases print no station.
            latest[f"gauge/{name}"] = by_id[line["id"]] = files[name]
        with open(logger / "level.csv", "a") as log:
            log.write(rows(dice, 300, stage))
        latest["gauge/level.csv"] = (logger / "level.csv").read_bytes()

    def right(run, what):
        expect(run.returncode == 0, f"from {release}, {what}: {said(run)}")
        return run

    def is_whole(folder, what):
        got = files_in(folder)
        wrong = sorted(name for name in got.keys() | latest.keys() if got.get(name) != latest.get(name))
        expect(not wrong, f"from {release}, {what} has {len(wrong)} wrong files, such as {wrong[:3]}")

    with Mesh(program=old(release)) as mesh:
        (gauge,), logger = mesh.usual(archives=6), mesh.folder()
        watch = "--watch", logger, "--watch-interval", "200ms"
        mesh.enrol("analyst", ["lost"])
        gauge.start(*watch)
        for stage in "first", "second":
            save(stage)
            until(lambda: mesh.read("gauge/level.csv").stdout == latest["gauge/level.csv"], "the log does not arrive")
            gauge.call("sync")
            if stage == "first":
                mesh.admin.call("remove", "lost", "--yes", *["--trust-nothing"] * (release in RELEASES[4:]))
                mesh.settle()
        mesh.admin.call("get", "-r", "gauge/", "-o", mesh.root / "kept")
        for archive in mesh.archives:
            archive.stop(signal.SIGKILL)
        save("backlog")
        time.sleep(1)  # The old watcher may have saved the new rows, or not.
        gauge.stop(signal.SIGKILL)

        mesh.program, dark = PROGRAM, dice.sample(mesh.archives, 2)
        for node in mesh.nodes:
            node.program = PROGRAM
        for archive in mesh.archives:  # The handbook has all of them upgraded first.
            archive.start()
        mesh.settle()
        for archive in mesh.archives:
            right(archive.call("sync", "--timeout", "4m", check=False), "an archive does not catch up")
        (new,) = mesh.enrol("analyst", ["new"])
        for archive in dark:
            archive.stop(signal.SIGKILL)
        gauge.start(*watch)
        right(gauge.call("sync", "--timeout", "4m", check=False), "the backlog does not drain")
        for laptop, folder in (mesh.admin, mesh.root / "kept"), (new, mesh.root / "fresh"):
            right(laptop.call("get", "-r", "gauge/", "-o", folder, check=False), f"{laptop.name} cannot read")
            is_whole(folder, f"the folder of {laptop.name}")
        listed = {line["id"] for line in new.lines("ls", "--objects", "gauge/")}
        expect(listed >= by_id.keys(), f"from {release}, {len(by_id.keys() - listed)} objects are not listed")
        for id in (id for id, data in by_id.items() if data not in latest.values()):
            expect(right(new.call("get", id, check=False), "an earlier version").stdout == by_id[id], "other bytes")
        for archive in dark:
            archive.start()
        for node in [*mesh.archives, gauge]:
            right(node.call("sync", "--timeout", "4m", check=False), f"{node.name} does not catch up")
            right(node.call("verify", check=False), f"{node.name} does not verify")
        for archive in mesh.archives:
            archive.stop()
        (mesh.root / "phrase").write_text(mesh.phrase)
        words = "--phrase-file", mesh.root / "phrase", *(f"--from={it.dir}" for it in mesh.archives)
        right(new.call("recover", "read", *words, "-o", mesh.root / "rescued", check=False), "the rescue")
        is_whole(mesh.root / "rescued", "the rescue")
        print(f"{release}: {len(latest)} files and {len(by_id)} objects are whole", flush=True)


for release in [it for it in RELEASES if it in sys.argv] or RELEASES:
    check(release)
verdict(True, "")
