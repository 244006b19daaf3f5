"""A log of 160 kB is renamed, copied and truncated, compressed, or merged into another, under 412e7ab7 and today.

Right: the same files are listed, with no warning, and today's gateway has no more objects or bytes to send.
The gateway is off for each rotation, or with --paused only frozen, so that no look comes in the midst of one.
"""

# Play: 40 s, race

import gzip
import re

from _known import *


def renamed(log):
    log.rename(f"{log}.1")


def copied_and_truncated(log):
    shutil.copy(log, f"{log}.1")
    log.write_bytes(b"")


def compressed(log):
    Path(f"{log}.1.gz").write_bytes(gzip.compress(log.read_bytes(), mtime=0))
    log.unlink()


def merged(log):
    append(log.with_name("year.csv"), log.read_bytes())
    log.unlink()


def outcomes(program):
    mesh, found = Mesh(program=program), {}
    gauge = mesh.gauge
    gauge.watch(mesh.logger)
    for number, rotate in enumerate([renamed, copied_and_truncated, compressed, merged]):
        (folder := mesh.logger / rotate.__name__).mkdir()
        first = 10_000 * number
        for half in 0, 1:
            append(folder / "year.csv", rows(first + 50 * half, first + 50 * half + 49))
            append(folder / "level.csv", rows(first + 100 + 2300 * half, first + 2399 + 2300 * half))
            gauge.settle(0)
        sizes = lambda: {it["id"]: it["size"] for it in mesh.A[0].j("ls")}
        mesh.spread()
        before = sizes()
        gauge.p.send_signal(signal.SIGSTOP) if "--paused" in sys.argv else gauge.stop()
        rotate(folder / "level.csv")
        append(folder / "level.csv", rows(first + 5000, first + 5000))
        gauge.p.send_signal(signal.SIGCONT) if "--paused" in sys.argv else gauge.watch(mesh.logger)
        gauge.settle(), gauge.settle()
        mesh.spread()
        sent = [size for id, size in sizes().items() if id not in before]
        files, run = mesh.files(f"gauge/{folder.name}/")
        listed = sorted((re.sub("~[0-9a-f]{16}", "~", name), data) for name, data in files.items())
        found[rotate.__name__] = (listed, is_silent(run)), len(sent), sum(sent)
    end_children()
    return found


then, now = outcomes(old("412e7ab7")), outcomes(BIN)
worse = [it for it in now if now[it][0] != (then[it][0][0], True) or now[it][1] > then[it][1] or now[it][2] > then[it][2]]
verdict(worse, f"worse: {worse}; objects and bytes then and now: { {it: (then[it][1:], now[it][1:]) for it in now} }")
