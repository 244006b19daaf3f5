"""Under shares, the writer had the last good copy of a confirmed file, and no archive took it, since only a keeper would.
That broke P19 and Q48.

A gateway's three keepers die. While they are only dark, nothing is sent again. Once they are removed, whichever archive the
gateway visits takes its copy. With --laptop the file of a running laptop rots on its holders, and it may visit an archive that
is no keeper. With --control the keepers come back with empty disks.
"""

# Play: 50 s, race

from _known import *

mesh, data, is_laptop = Mesh(9, request=lambda n: ["--room", "1GB"]), os.urandom(3_000_000), "--laptop" in sys.argv
mesh.ada("copies", "3", "--yes")
mesh.settle()
writer = mesh.analyst("writer") if is_laptop else mesh.gauge
writer("sync")
writer.start().put("level.bin", data, "--wait")
mesh.spread()
time.sleep(2)
holders = [it for it in mesh.A if list(it.dir.glob("data/large/*"))]
for archive in holders:
    if not FAULT:
        archive.wipe()
    elif is_laptop:
        flip(next(archive.dir.glob("data/large/*")))
    else:
        archive.stop(signal.SIGKILL)
for archive in holders:
    if not FAULT:
        archive.start()
    elif is_laptop:
        archive.may("verify")
if FAULT and not is_laptop:
    writer.may("sync", "--timeout", "60s")
    if any(list(it.dir.glob("data/large/*")) for it in mesh.A if it.p):
        verdict(True, "the file is sent again while its holders are only dark")
    mesh.ada("remove", "--force", "--yes", "--not-stolen", *(it.name for it in holders), limit=300)
syncs = set()


def is_mended():
    time.sleep(3)
    syncs.add(writer.may("sync", "--timeout", "20s").rc)
    return mesh.ada.may("get", f"{writer.name}/level.bin").out == data


is_right = within(30, is_mended)
assert list(writer.dir.glob("data/large/*")), "the writer has dropped its copy"
verdict(not is_right, f"the file reads: {is_right}; sync exits {syncs}; the writer's alerts are {writer.alerts()}")
