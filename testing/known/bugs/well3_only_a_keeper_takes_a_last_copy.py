"""Under shares, the writer has the last good copy of a confirmed file, and no archive takes it. `sync` exits 0.

Only a keeper asks a producer for its copy (`Fetcher::offer_of`, sync/src/follower/fetch/choose.rs). So with a gateway's three
keepers dead, none of the six other archives does, and nobody can read the file. The gateway's seal is only in its memory, so
its next restart makes that loss final, as in K8. A running laptop that visits an archive which is no keeper meets the same
once its file has rotted on the holders (--laptop), and does not move on. That breaks P19 and Q48.

Right: an archive that stands in also takes a last copy. With --control the keepers come back with empty disks, and do take it.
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
syncs = set()


def is_mended():
    time.sleep(3)
    syncs.add(writer.may("sync", "--timeout", "20s").rc)
    return mesh.ada.may("get", f"{writer.name}/level.bin").out == data


is_right = within(30, is_mended)
assert list(writer.dir.glob("data/large/*")), "the writer has dropped its copy"
verdict(not is_right, f"the file reads: {is_right}; sync exits {syncs}; the writer's alerts are {writer.alerts()}")
