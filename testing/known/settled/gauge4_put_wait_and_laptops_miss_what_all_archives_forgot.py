"""A laptop's `sync`, and any `put --wait`, exit 0 though every archive has lost an earlier confirmed write.

It is K9's story: all archives are put back from backups, and the writer has dropped its copy. The fix misses two cases.

- wait: the gateway has noticed, and `sync` fails. `put --wait` (cli/src/commands/put/mod.rs) still exits 0 in silence,
  since only `sync` looks at `Confirmed::is_any_forgotten`.
- laptop: the writer is a laptop with a disk budget. `landed_and_dropped` (sync/src/publisher/forgotten.rs) is only for
  gateways, so nobody ever notices. Its `sync` exits 0, and `get` gives the older version with no warning.

That breaks P3, P4, P18 and P40. Right: the command fails, as a gateway's `sync` does. With --control
one archive keeps its disk.
"""

# Play: 50 s, race, laptop

from _known import *

NEW = os.urandom(3_000_000)


def forget(is_laptop=False):
    mesh, backups = Mesh(), []
    writer = mesh.analyst("writer") if is_laptop else mesh.gauge
    writer.configure('disk-budget = "1kB"')
    writer.start().put("level.bin", b"old", "--wait")
    for archive in mesh.A:
        archive.stop()
        backups.append(archive.image())
        archive.start()
    mesh.settle()
    writer.put("level.bin", NEW, "--wait")
    writer.restart()
    until(lambda: not list(writer.dir.glob("data/large/*")), "the writer keeps its copy", 150)
    writer.stop()
    for archive, backup in list(zip(mesh.A, backups))[: 3 if FAULT else 2]:
        archive.restore(backup)
    for archive in mesh.A:
        archive.p or archive.start()
    mesh.settle()
    mesh.spread()
    time.sleep(3)
    return mesh, writer


def judge(mesh, writer, run):
    read = mesh.ada.may("get", f"{writer.name}/level.bin")
    return is_silent(run) and read.out != NEW, f"it exits {run.rc}; alerts {writer.alerts()}; get: {said(read)}"


def wait():
    mesh, gauge = forget()
    until(lambda: gauge.may("sync", "--timeout", "20s").rc or not FAULT, "the gateway does not notice")
    return judge(mesh, gauge, gauge.may("put", "--wait", "--name", "other.txt", "-", data=b"1"))


def laptop():
    mesh, writer = forget(is_laptop=True)
    return judge(mesh, writer, [writer.may("sync", "--timeout", "20s") for _ in range(3)][-1])


play(wait, laptop)
