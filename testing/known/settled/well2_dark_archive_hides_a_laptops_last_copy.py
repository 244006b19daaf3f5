"""While one archive of seven was dead, a laptop never sent again what the others had forgotten, and reads were silently old.

All archives but the dead one are put back from backups. The laptop has the only copy of a confirmed write. No archive calls
that forgotten while another is dark. That broke P3, P4, P19 and Q2.

Right: a copy of which no live archive has a trace is sent again, which needs no proof of a loss. Then the read is new, or
exits 3. With --control the writer is a gateway, which does just that in the same outage.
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
runs += [writer.may("sync", "--timeout", "30s") for _ in range(2)]
read = mesh.ada.may("get", f"{writer.name}/level.bin")
verdict(
    all(map(is_silent, runs)) and is_silent(read) and read.out != new,
    f"put --wait and sync exit {[it.rc for it in runs]}; alerts {writer.alerts()}; get: {said(read)}",
)
