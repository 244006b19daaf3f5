"""An archive never mends one of its small state files, so `verify` exits 3 for good, and its advice to run `sync` does nothing.

Another archive was once away, so there is a data/files/dark-since. Its one sector goes to zeros. Scrubs, `sync` and a restart follow.
No alert is raised, and the file is not written again.

That breaks Q70 (an archive "checks all of its disk", "raises `damaged` for what it finds, and fetches good copies") and P19.
With --control the sector is an object's, which is mended.
"""

from _core import *

ada, (gauge,), (archive, other, _) = mesh(3)
gauge.put("big.bin", os.urandom(400_000), "--wait")
pattern = str(archive.dir / ("data/files/dark-since" if FAULT else "data/large/*"))
other.stop()
assert within(30, lambda: glob.glob(pattern))
size = os.path.getsize(glob.glob(pattern)[0])
other.start()
assert not FAULT or within(30, lambda: os.path.getsize(pattern) < size)
archive.stop()
with open(path := glob.glob(pattern)[0], "r+b") as file:
    file.write(bytes(min(512, os.path.getsize(path))))

is_intact = lambda: archive("verify", ok=False).rc == 0
for _ in range(2):
    archive.stop(), archive.start("--scrub-interval", "2s")
    archive("verify", ok=False), archive("sync", ok=False)
    within(10, is_intact)
verdict(
    not is_intact(),
    f"`verify` says {archive('verify', ok=False).out.decode().strip()!r}; the alerts are {archive.status()['alerts']}",
)
