"""Every copy of a file's first version is lost. The gateway saves the next version as a delta of it, and `sync`
confirms that, though nobody can ever read it. That breaks B16, P3, P5 and P30: the new write met no fault.

Right: the new version is sent whole, or is not confirmed.
"""

# Play: 55 s, race, one_archive_dark

from _known import *


def first(mesh):
    mesh.gauge.configure('disk-budget = "1kB"')
    file = mesh.logger / "table.bin"
    file.write_bytes(os.urandom(3_000_000))
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle()
    mesh.gauge.watch(mesh.logger)
    until(
        lambda: (
            mesh.gauge.put("battery.txt", os.urandom(2000), "--wait") and not list(mesh.gauge.dir.glob("data/large/*"))
        ),
        "the gateway keeps its copy",
    )
    mesh.spread()
    mesh.gauge.stop()
    return file


def second(mesh, file):
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.may("sync", "--timeout", "30s")
    overwrite(file, 100_000, b"a new reading")
    time.sleep(2)
    sync = mesh.gauge.may("sync", "--timeout", "30s")
    read = mesh.ada.may("get", "--stale", "gauge/table.bin", limit=200)
    return (
        sync.rc == 0 and read.out != file.read_bytes(),
        f"sync exits {sync.rc}; get --stale: {said(read)}",
    )


def one_archive_dark():
    """One archive loses the base's file, and five their disks. The control brings the seventh back."""
    mesh = Mesh(7)
    Firewall([mesh.gauge], mesh.A[1:])
    mesh.A[6].stop()
    file = first(mesh)
    for archive in mesh.A[1:6]:
        archive.wipe()
    mesh.A[0].stop()
    for large in mesh.A[0].dir.glob("data/large/*"):
        large.unlink()
    mesh.A[0].may("verify")
    for archive in mesh.A[: 6 if FAULT else 7]:
        archive.start()
    time.sleep(35)
    return second(mesh, file)


def rot_not_yet_scrubbed():
    """A bit flips in each of the three copies. No archive is dark or restarts."""
    mesh = Mesh(3)
    file = first(mesh)
    for large in mesh.root.glob("a[0-9]/data/large/*") if FAULT else []:
        flip(large)
    return second(mesh, file)


play(one_archive_dark, rot_not_yet_scrubbed)
