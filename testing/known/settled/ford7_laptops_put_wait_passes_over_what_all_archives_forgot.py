"""A laptop's `put --wait` exits 0 in silence, time after time, while it has the only copy of an earlier confirmed write.

All archives are put back from backups, and the laptop runs only for its commands. Each welcome calls that write forgotten.
`Publisher::on_losses` (sync/src/publisher/forgotten.rs) strikes it from what is forgotten, since it is about to be sent again.
But `put --wait` does not wait for that as `sync` does (`has_offered_last_copies` in engine/goals.rs), and the process ends
first. So nothing is sent or signed, no alert is raised, and readers get the older version with no warning.

That breaks P3 and P40, and is what the fixes of gauge4 and gauge5 leave. Right: it waits for the mending, or exits 3, as it
does if the laptop has dropped its copy. With --control one archive keeps its disk.
"""

# Play: 25 s, race

from _known import *

mesh, backups, new = Mesh(), [], os.urandom(3_000_000)
writer = mesh.analyst("writer")
writer.put("level.bin", b"old", "--wait")
for archive in mesh.A:
    archive.stop()
    backups.append(archive.image())
    archive.start()
mesh.settle()
writer.put("level.bin", new, "--wait")
for archive in mesh.A:
    archive.stop()
for archive, backup in list(zip(mesh.A, backups))[: 3 if FAULT else 2]:
    archive.restore(backup)
for archive in mesh.A:
    archive.start()
mesh.settle()
mesh.spread()
time.sleep(5)
puts = [writer.may("put", "--wait", "--name", f"{n}.txt", "-", data=b"1") for n in range(3)]
read = mesh.ada.may("get", "writer/level.bin")
verdict(
    all(map(is_silent, puts)) and is_silent(read) and read.out != new,
    f"put --wait exits {[it.rc for it in puts]}; alerts {writer.alerts()}; get: {said(read)}",
)
