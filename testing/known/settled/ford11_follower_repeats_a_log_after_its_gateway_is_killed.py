"""A gateway is killed just as it gathers the rows that it was holding, which any `put` or `sync` makes it do. Nothing is lost. But
at its next start it saves the whole log again, as a new file that takes the old one's place. `rows --follow` then prints every
row of that log a second time, with no warning, so a flood alarm hears the whole history as news. That breaks P170, Q19 and B14.

Right: each row is printed once, as it is if the gateway is killed a little later (--control).
"""

# Play: 50 s, race

import os
import signal
import subprocess
import time
from collections import Counter

from testing.fleet.machine import json_lines
from testing.known.mesh import Mesh, preload
from testing.known.outcome import FAULT, until, verdict

# Each flush takes 500 ms, as on a cheap card. That only widens the moment.
SLOW_CARD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
static int slowly(const char *name, int file) {
    int result = ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
    usleep(500000);
    return result;
}
int fsync(int file) { return slowly("fsync", file); }
int fdatasync(int file) { return slowly("fdatasync", file); }
"""

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    log, printed = mesh.folder() / "level.csv", mesh.root / "printed"
    flags = ["--watch", log.parent, "--watch-interval", "500ms", "--watch-gather-for", "10m"]

    def write(numbers):
        with open(log, "a") as file:
            for number in numbers:
                stamp = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(1_790_000_000 + 600 * number))
                print(f"{stamp},{number},{number * 7919 % 1000}", file=file)

    def inodes():
        return {entry.name: entry.inode() for entry in os.scandir(gauge.dir / "data/outbox") if entry.name[0].isdigit()}

    def records():
        return [row["record"] for row in json_lines(printed.read_bytes())]

    log.write_text("time,record,level\n")
    # That is more rows than a follower remembers.
    write(range(-5000, 500))
    gauge.env = preload(mesh, SLOW_CARD)
    gauge.start(*flags)
    gauge.env = {}
    gauge.call("sync")
    mesh.admin.start()
    with open(printed, "wb") as out, open(mesh.root / "warnings", "wb") as errors:
        follower = mesh.admin.spawn("rows", "--follow", "--json", "gauge/", stdout=out, stderr=errors)
    until(lambda: 499 in records(), "the follower prints nothing")

    # The first of these rows may leave at once. The others are held.
    for number in range(500, 504):
        write([number])
        time.sleep(3)
    before = inodes()
    put = gauge.spawn("put", "--name", "note.txt", "-", stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    # The gathered rows take the name of the file that had the held ones.
    until(lambda: any(before.get(name, inode) != inode for name, inode in inodes().items()), "nothing is gathered")
    if not FAULT:
        put.wait()
    gauge.stop(signal.SIGKILL)
    put.kill()

    gauge.start(*flags)
    write([504])
    gauge.call("sync")
    until(lambda: 504 in records(), "the follower misses the last row")
    follower.kill()
    twice = [number for number, count in Counter(records()).items() if count > 1]
    warnings = (mesh.root / "warnings").read_text()
    verdict(not twice, f"{len(twice)} rows were printed twice. The warnings are {warnings!r}", is_race=FAULT)
