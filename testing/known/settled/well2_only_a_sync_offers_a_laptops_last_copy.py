"""While one archive of seven was dead, a laptop's `put --wait` did not send again what the others had forgotten, and reads
were silently old until it ran `sync`. All archives but the dead one are put back from backups. That broke P3 and P4.

Right: the write is sent again, and the read is new, or exits 3. With --control the writer is a gateway.
"""

# Play: 35 s, race

from _known import *

mesh, backups, new = Mesh(7), [], os.urandom(30_000)
writer = mesh.analyst("writer") if FAULT else mesh.gauge
writer.put("level.bin", b"old", "--wait")
mesh.spread()
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
writer.put("level.bin", new, "--wait")
for archive in mesh.A:
    archive.stop()
for archive, backup in list(zip(mesh.A, backups))[1:]:
    archive.restore(backup)
    archive.start()
mesh.settle()
time.sleep(5)
runs = [writer.may("put", "--wait", "--name", "note.txt", "-", data=b"1")]
runs += [] if FAULT else [writer.may("sync", "--timeout", "30s") for _ in range(2)]
read = mesh.ada.may("get", f"{writer.name}/level.bin")
verdict(
    all(map(is_silent, runs)) and is_silent(read) and read.out != new,
    f"its commands exit {[it.rc for it in runs]}; alerts {writer.alerts()}; get: {said(read)}",
)
